# HANG-101: empty disks keep a removed formation if the survivor has lost its log segments

An independent tester of the formation fixes (a model) found it with `empty_disks_keep_removed_formation.py`: `recover` stays refused after the stale directory is wiped. It is open.

**Cause.** Since d9a989f2 the survivor refuses the stale id, and its heartbeats of generation 0 do not dispute it. The script needs `--lost-log`.

**Attempt.** An empty disk returns to generation 0 for such a survivor, and clears its peers' marks. The script passed, and the test failed with `PEER_MARK_FORGOTTEN`, also with a restart of the empty disks. The monitor may only object to the loss of the other formation's marks. It was not established that the cleared marks never protect the survivor's log, so the change was left out, and the monitor is unchanged. The fix of HANG-100 does not cover this case.

**Test.** `OtherFormationTest.emptyDisksLeaveARemovedFormationForASurvivorWithoutLogSegments` is expected to fail.
