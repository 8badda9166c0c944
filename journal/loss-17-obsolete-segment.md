# LOSS-17: an obsolete log segment deleted the intact log

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A move in two passes of `cp -a` left a stale `log-1`. Every replica flagged itself and deleted the segments after its snapshot, and the recovery lost a sale.

**Cause.** The scan treated everything after the first damage or missing segment as unusable.

**Fix.** If the log before the damage does not reach the snapshot, the scan restarts at a later segment that does. A corrupt obsolete segment is still damage. An unfinished or isolated one is not.

**Attempts and alternatives.** The first version flagged the replica for a stale segment too, so the move needed `recover`. It also hid the entries before the damage from `sunlog log`, which `InspectionTest` caught.

**Cost and limits.** None known.

**Tests.** `DamageIsolationTest.damageBeforeTheSnapshotKeepsTheLaterLog` and `obsoleteSegmentOfAnEarlierCopyIsNoDamage`.

**Rerun.** `obsolete_segment_discards_log.py` passes without a recovery, and with `--bit-flip` after one that loses nothing (one run each).
