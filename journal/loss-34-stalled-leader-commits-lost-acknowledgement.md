# LOSS-34: a stalled leader commits with an acknowledgement that a rollback has lost

A model suspected it from the code, and a developer (a model) reproduced it in the simulator. It is a regression of a fix of [HANG-26](hang-26-overload-causes-elections.md).
A leader that reaches only two followers stalls for 4.9 s before it reads seoul-1's acknowledgement. seoul-1 is rolled back with a reboot, waits 4 s for Tokyo, and elects a successor.
The leader resumes, and commits a sale at an index that the successor has committed too.

## Cause

`RecentStall` extends the 2 s in which three peers must have replied. That timeout both deposed the leader and limited its commits. With the extension removed, the same run lost nothing.

The faults are those of [LOSS-12](loss-12-rollback-without-evidence.md), which lose a sale that is acknowledged before the stall too. So the regression added a schedule, and no new combination of faults.
With a wipe, an old copy or a rollback without a reboot, the runs lost nothing. No run gave a stale read.

## Fix

The extension still delays the step-down. A leader that stays only because of it commits nothing until three peers have replied within 2 s.
Replies that waited during the stall count as recent, as they did before the regression.

## Cost

After a stall, the first commit can wait for the third-fastest follower. Each tick counts the followers once more. Neither was measured.

## Test

`StalledLeaderRollbackTest`, whose schedule failed before the fix. Planted bug: `stall-extends-commits`. No run on real processes was made.
