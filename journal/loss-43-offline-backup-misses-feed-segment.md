# LOSS-43: the offline backup exited with 0 without the records of an emptied segment

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** With the first feed segment truncated to 0 bytes, `log --data-directory` printed `damage none`, and the backup had none of 50 orders' records. A deleted middle segment was `damage none` too.

**Cause.** The inspection verified the bytes that existed, but not which indexes should exist.

**Fix.** An index up to the snapshot is damage unless it is stored, expired, recorded as absent, or skipped by a recovery or restore.

**Attempts and alternatives.** One attempt.

**Cost and limits.** A gap that a replica has not yet fetched also gives exit code 1. So does a kill between the deletion of an expired segment and the record of it. Format 1 has no such record, so a deleted first segment counts as expired there. That stays open: retention leaves the same files, so the directory cannot show the difference. `InspectionDamageTest.deletedFirstFeedSegmentOfFormat1IsDamage` is expected to fail.

**Tests.** `InspectionDamageTest.emptiedOrDeletedFeedSegmentIsDamage` fails without the fix. The script is `offline_backup_damage.py`.
