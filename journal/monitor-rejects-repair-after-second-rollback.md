# The simulator rejected a valid repair after a second rollback

**Found by.** A developer's campaign (a model): seed 60000926 with 9 replicas and the rollback profile, at 3cb46675, failed with `INVALID_PROMOTION`.

**Cause.** A volume was rolled back, started, stayed flagged, and was rolled back again. That start had promised nothing and left the original mark intact, so the next one repaired the disk from it.
`DiskMonitor` forgot the original state after any flagged start, and so accepted no repair. The replica acted correctly.

**Fix.** The monitor keeps that state while a start that could repair it has stayed flagged. It still requires the lost log position and term.
The four planted bugs whose names start with `repair-` still fail with `INVALID_PROMOTION`. There was no other attempt, and there is no cost.

**Test.** `IntermediateStartTest.rollbackIsRepairedAfterAnEarlierStartThatStayedFlagged` failed before.
