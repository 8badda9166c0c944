# HANG-63: a catch-up keeps a source that is slower than the log (open)

**Found by.** An independent tester of the embedding and gateway fixes (a model), in two of three runs. e15b2a44 has it too.

**Symptom.** A restarted replica's neighbor had an uplink of 2 Mbit/s under writes of 0.5 MB/s. After 50 s the replica was further behind, and not ready.

**Cause, by reading.** Unless commits wait, a source is replaced only after 3 s without any progress.

**Not fixed.** No fix was tried yet. The finder suggests the next source once the gap has not shrunk for a few seconds.

**Test.** `CatchUpProgressTest.restartedReplicaLeavesASourceThatIsSlowerThanTheLog` is expected to fail. `catch_up_keeps_slow_source.py` can pass without a fix.
