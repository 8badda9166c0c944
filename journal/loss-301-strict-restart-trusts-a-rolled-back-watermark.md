# LOSS-301: `strict_restart` trusted a watermark that was rolled back too

**Found by** an independent tester of the core (a model), on three processes.

**Symptom.** With the runtime directory on a disk, one holder of a sale returned on a snapshot of all its disks. It voted after 4 s despite `strict_restart`, and the seat was sold again.

**Cause.** Any watermark that the directory had reached ended the strict wait. Reaching a watermark shows only that the directory is not older than it.

## Options

| Option | Result |
|---|---|
| Store the kernel's boot id in the watermark, as first planned | Rejected. The tester's script rolls back both directories without a reboot, as a restore of two volumes under a running node does, and would still lose the sale. It also changes the format |
| **`strict_restart` ignores the watermark** | Chosen in the end. Sound, and removes a mechanism. But every restart of a process would wait for an eighth replica, also with the default `/dev/shm`, where the watermark is right |
| Only a watermark in a `tmpfs` or `ramfs` ends the strict wait | Chosen at first. No volume snapshot restores one, and a reboot empties it, so it implies the boot id's check. One on a disk still exposes rollbacks |

**The same mistake elsewhere,** found by reading: a replica that moves to another machine and returns finds its earlier watermark, which any later snapshot has reached.
So the watermark ends the wait only if the directory's disk counter as a voter is at most one ahead. Equality would be exact, but a kill during an fsync leaves the log one write ahead, and under load most kills are there.
A snapshot from the first second or two on the other machine still passes.

## The first fix was not enough

A [review](review-of-the-bug-round.md) found that the limit above had no known issue, and is wider: any snapshot from the replica's last moment on the former machine passes too.
That is a likely snapshot to have: an operator takes it before a move, and returns to it if the move fails. Staged on nine simulated replicas, it lost the sale (`LOST_COMMITTED_ENTRY`).
The directory and the watermark equal those of a plain restart, so no rule at the replica can end it without the wait. The peers expose it once they have stored a later mark, which takes about a second of contact.

**Fix.** With `strict_restart`, every start waits. The watermark only exposes rollbacks. `watermarkValid`, the test for a file system in memory and the comparison of the counters are deleted.

**Cost.** With `strict_restart`, no leader and two replicas down, a third that has only restarted its process now waits for an eighth, as it did after a reboot. The row `LEADER_AND_FOLLOWER_DOWN_ONE_RESTARTED` of `StrictRestartTest` changed for that reason. A loss comes before an outage, and that is what the setting is for. The default settings are unaffected.

**Tests.** `StrictRestartTest.saleSurvivesAReturnToAFormerMachineOnASnapshotFromBeforeTheMove`, and `WatermarkTest.test_strict_restart_after_a_rollback_of_the_volume_and_the_runtime_directory` on real processes.
The tests that read `watermarkValid` now assert that the current directory has no damage and that an older one has.
