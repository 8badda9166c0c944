# HANG-63: a catch-up keeps a source that is slower than the log

**Found by.** An independent tester of the embedding and gateway fixes (a model), in two of three runs. e15b2a44 has it too.

**Symptom.** A restarted replica's neighbor had an uplink of 2 Mbit/s under writes of 0.5 MB/s. After 50 s the replica was further behind, and not ready.

**Cause.** Unless commits wait, a source is replaced only after 3 s without any progress.

**Fix.** As the finder suggested, `LagTrend` samples the lag behind the source every 2 s, and the source is replaced if it has grown. That happens at most `f` times in a catch-up, as the replica's own link may be the limit.

**Cost.** A replica with a slow downlink ends at its third nearest source. A source that is barely faster than the log is kept, and so is one that sends a snapshot.

**Tests.** `CatchUpProgressTest.restartedReplicaLeavesASourceThatIsSlowerThanTheLog` failed before, and `replicaWithASlowDownlinkReplacesOnlyTwoSources` shows the bound. `catch_up_keeps_slow_source.py` can pass without a fix.
