# WRONG-67: a snapshot install kept the quorums of a forked log

A developer of the recovery (a model) reproduced this suspected remainder of [WRONG-61](wrong-61-snapshot-offer-commits-fork.md) in the simulator. It has not run on real processes.

**Symptom.** A leader changed the quorums, was reverted with its memory, wrote other entries at those positions, and restarted. After it installed a peer's snapshot, it used `w=5 r=7` while the cluster used `w=5 r=5`.
That pair is harmless. A fork with a smaller `w` or `r` would allow stale reads; no such read was produced.

**Cause.** An install keeps a log that has the snapshot's position. It replaced the applied state, but not the quorums and the open grants that the log had derived from its own entries. A restart corrected both.

**Fix.** Such an install takes the committed quorums from the snapshot, and also its grants if the log ends there.
A forked entry after the snapshot is truncated by a later term, which ends every grant, or stops the replica when a peer sends the true one.

**Attempts.** Replaying the later entries over the snapshot's grants was rejected by reasoning: a forked one can name a grant that the snapshot lacks.
The first version of the test failed in its set-up, because the reverted leader appends a quorum entry of its own.

**Cost.** None.

**Tests.** `ForkedLogInstallTest.snapshotReplacesTheQuorumsOfTheForkedLog` and two tests of `ReplicatedLogTest` failed before the fix. The planted bug is `install-keeps-forked-quorums`.
