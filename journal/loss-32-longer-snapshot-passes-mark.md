# LOSS-32: a longer snapshot of an abandoned history passes the mark

An independent tester of the rollback repair (a model) suspected it from the code, and a developer (a model) reproduced it.
A volume returns to an old snapshot with a reboot, and holds a sale. Without a reboot it then returns to a newer snapshot, from before the first rollback. With the other holders dead, the sale was lost.

## Cause

The start compared only the segment and offset with the mark. The abandoned log had more bytes, from the metadata of restarts, and fewer entries.
A retired mark had the same fault: it was only one byte beyond the last recorded end.

## Fix

The log must also have reached the mark's last position, which a start's first record now has too. A retired mark has a value that no log passes.

The comparison uses the highest position of the replay. The last position was rejected by reasoning: a kill between a truncation's fsync and the mark's write would flag an intact disk.
An abandoned log that has reached the position has the mark's committed entries, as any log that is as up to date does.

## Cost

One comparison for each replayed record, which was not measured.

## Tests

`VolumeRollbackTest.longerSnapshotOfAnAbandonedHistoryIsFlagged`, `PersistentMarkTest.longerLogWithoutTheLastEntryIsDamaged` and `retiredMarkIsBeyondALongerLog` failed before the fix.
Planted bug: `mark-ignores-position`. Script: `rollback/longer_snapshot_passes_mark.py`.
