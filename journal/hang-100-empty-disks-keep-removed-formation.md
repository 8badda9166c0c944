# HANG-100: empty disks keep a removed formation if the survivor has had a recovery

An independent tester of the formation fixes (a model) found it with `empty_disks_keep_removed_formation.py`: `recover` stays refused after the stale directory is wiped.

**Cause.** d9a989f2 lets an empty disk move to a stale directory's earlier generation. The return needs `isUndisputed`, which counts the other empty disks' copied ids. The variant `--stale-first` is older.

**Fix.** An empty disk follows a peer with entries if no such peer has its own id. This now holds for a later generation too (`FormationGuard.hasIdWithoutHolder`). The first patch also had the attempt at HANG-101, which was left out.

**Cost.** An empty disk that hears no peer with entries of its own formation can follow a stale directory of a later generation until it does.

**Test.** `OtherFormationTest.emptyDisksLeaveARemovedFormationForARecoveredSurvivor` and `emptyDisksLeaveARemovedFormationThatStartedFirst` fail without the fix.
