# HANG-100: empty disks keep a removed formation if the survivor has had a recovery

An independent tester of the formation fixes (a model) found it with `empty_disks_keep_removed_formation.py`: `recover` stays refused after the stale directory is wiped. It is open.

**Cause.** d9a989f2 lets an empty disk move to a stale directory's earlier generation. The return needs `isUndisputed`, which counts the other empty disks' copied ids. The variant `--stale-first` is older.

**Attempt.** An empty disk follows a peer with entries if no such peer has its own id. The test and the script passed. The change was not verified in time for the release.

**Test.** `OtherFormationTest.emptyDisksLeaveARemovedFormationForARecoveredSurvivor` is expected to fail.
