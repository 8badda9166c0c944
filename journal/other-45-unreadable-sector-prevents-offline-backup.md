# OTHER-45: one unreadable sector prevented the offline backup

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** With EIO in the unused end of the last log segment, the command wrote no file.

**Cause.** The inspection shares the start's log scan, which throws at any read error.

**Fix.** In an inspection, an unreadable block of any file reads as zeros and is reported as damage. The backup is written, with exit code 1.

**Attempts and alternatives.** One attempt.

**Cost and limits.** A replica's start still stops at a read error outside the feed.

**Tests.** `InspectionDamageTest.unreadableSectorInUnusedLogSpaceIsDamageAndCostsNoEntry` fails without the fix. The script is `offline_backup_damage.py`.
