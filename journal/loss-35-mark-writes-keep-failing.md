# LOSS-35: a rollback passes a mark whose writes keep failing (partly fixed)

The manual admitted it without a test. A developer (a model) reproduced it in the simulator.
seoul-1's runtime directory returns errors, and the replica keeps acknowledging. Its volume returns to a snapshot from after the first error, while the other two holders of a sale are dead. The sale was lost.

## Cause

The snapshot has reached the outdated mark. As in [LOSS-12](loss-12-rollback-without-evidence.md#what-no-fix-can-cover), nothing distinguishes the start from one after a plain crash.

## Fix

Before the acknowledgement, a failed write truncates the mark, which needs no space, and creates `outdated-mark` on the data volume.
A start that finds either, or cannot write its mark, counts as a copy. Each record had first been rejected by reasoning, as it is insufficient alone.

## A reverted attempt

With 9956ef3b, a start that could not open the runtime directory also counted as a copy and created `outdated-mark`.
An independent tester of the mark fixes (a model) showed two regressions on nine real processes, each in 2 of 2 runs. e15b2a44 has neither.

- All replicas crashed just after a sale, three disks were lost, and the six survivors started without a runtime directory. The five that lacked the entry stayed copies.
  The recovery counted fewer than `f + 1` reliable disks and discarded the acknowledged sale, and the seat was sold again.
- With two replicas down, one such restart left seven intact replicas without a leader. Creating the directory and restarting did not end the outage.

Neither needs a rollback, so they were worse than the bug. That rule was reverted, and its planted bug `run-without-mark-not-recorded` removed.
`VolumeRollbackTest.sevenReplicasResumeWritesAfterARestartWithoutARuntimeDirectory` failed before the revert.
`RecoveryTailTest.sixSurvivorsWithoutRuntimeDirectoriesKeepTheSaleThatOneHolds` fails if the rule is applied again.
The scripts are `recovery_without_runtime_directory_loses_sale.py` and `restart_without_runtime_directory_stops_writes.py`.

## The cleanup

A model found another case by reading. Beyond the newest 256 marks, `RuntimeDirectory.deleteObsoleteMarks` deleted those whose path has no identity file.
A truncated mark has no path, so it was deleted although its data directory existed, and the next start missed a rollback. The same held for the files that name the latest mark.
Files without a path now stay, which took one attempt. Each takes up to 4 KiB until a replica completes it, or the directory is emptied.
`ExternalMarkTest.oldTruncatedMarkExposesARollbackAfterTheCleanup` failed before that.

## Cost

While the writes fail, a restarted replica needs a leader or all peers. So does one that is killed while it creates its mark.
A truncated mark has no data path, so `RuntimeDirectory.findHighestPosition` first omitted it. By the code, a restore or recovery under a clock that was set back could then reissue ids, and an offline command could miss the systemd unit's mark.
The mark now keeps the path's digest before the truncated part. `MarkFailureTest.truncatedMarkCountsForTheHighestPositionOfItsPathOnly` failed before that.

## What is open

If the runtime directory accepts no change from the snapshot until the rollback, and then works again, both directories equal those after a plain crash.
Acknowledging nothing would end that loss, but such a fault on seven machines would stop a healthy cluster's writes. It was not built.
A run whose start cannot open the runtime directory leaves no record either. `VolumeRollbackTest.saleSurvivesIfTheRuntimeDirectoryCannotBeOpened` and `VolumeRollbackTest.saleSurvivesIfTheRuntimeDirectoryOpensOnlyAfterTheRollback` are expected to fail.

In both cases the replica can write nothing that the rollback does not undo, and the peers that know its last acknowledgement are unreachable.
Its start therefore has the same inputs as one after a crash at the time of the snapshot, where the seven replicas must elect a leader. No rule at the start separates the two.
What remains is to distrust both starts, which is the reverted attempt, or to acknowledge nothing without a mark. That stops clusters that e15b2a44 serves, such as containers without a writable runtime directory.
A second runtime directory only moves the case to the failure of both.

`min_replication_quorum: 4` tolerates one such rollback, as it does for LOSS-12.

## Test

`VolumeRollbackTest.saleSurvivesARollbackWhileWritesOfTheMarkFail` failed before the fix. `saleSurvivesIfTheRuntimeDirectoryAcceptsNoChangeBetweenSnapshotAndRollback` is expected to fail.
Planted bugs: `outdated-mark-keeps-path`, `outdated-mark-file-not-created`. No run on real processes was made.
