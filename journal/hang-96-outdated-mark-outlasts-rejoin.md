# HANG-96: after a failed write of the mark, every start without a runtime directory is a copy (open)

An independent tester of the storage fixes (a model) found it. It is a cost of the fix of [LOSS-35](loss-35-mark-writes-keep-failing.md).

## Symptom

The runtime directory's disk failed under a running replica, and stayed absent. The replica restarted, caught up and led.
At its next restart, with two others down, seven replicas with intact data elected no leader for 30 s.

## Cause

Only a successful write of the mark deletes `outdated-mark`, and a replica without a runtime directory makes none.

## The attempt

`ExternalMark.acknowledgeEvidence` deleted the file if there was no runtime directory. That ended the outage in the simulator, and lost a sale that survives without it:
the volume's snapshot is taken after the rejoin, the replica acknowledges a sale, the other two holders die, and the volume is rolled back. The next leader lacked the committed entry.

The file in the snapshot is the only evidence of that rollback. That start has the same data directory, no mark and the same six peers as a start after a crash at the time of the snapshot, which is this outage.
So any deletion of the file, however late, trades the outage for that loss. The attempt was not kept.

The outage ends when the other two replicas return. A start with a usable runtime directory, and a rejoin, prevent the next one.

## Tests

`VolumeRollbackTest.sevenReplicasResumeWritesAfterARejoinWithoutTheFailedRuntimeDirectory` is expected to fail, and passed with the attempt.
`saleSurvivesARollbackAfterARejoinWithoutTheFailedRuntimeDirectory` passes, and failed with the attempt.
The script is `failed_runtime_disk_makes_every_start_a_copy.py`.
