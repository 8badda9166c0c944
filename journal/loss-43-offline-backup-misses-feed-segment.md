# LOSS-43: the offline backup exited with 0 without the records of an emptied segment

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** With the first feed segment truncated to 0 bytes, `log --data-directory` printed `damage none`, and the backup had none of 50 orders' records. A deleted middle segment was `damage none` too.

**Cause.** The inspection verified the bytes that existed, but not which indexes should exist.

**Fix.** An index up to the snapshot is damage unless it is stored, expired, recorded as absent, or skipped by a recovery or restore.

**Attempts and alternatives.** One attempt.

**Cost and limits.** A gap that a replica has not yet fetched also gives exit code 1. Format 1 has no record of the retention, so a deleted first segment counts as expired there. That stays open: retention leaves the same files, so the directory cannot show the difference. `InspectionDamageTest.deletedFirstFeedSegmentOfFormat1IsDamage` is expected to fail.

**Tests.** `InspectionDamageTest.emptiedOrDeletedFeedSegmentIsDamage` fails without the fix. The script is `offline_backup_damage.py`.

## Follow-up

An independent tester of the feed and client fixes (a model) found two faults. Each fix took one attempt, and each test in `FeedMaintenanceFaultTest` failed before it.

- The backup exited with 0 without the intact records of a detached file, because 30 failed reads had made their indexes absent. The inspection now reads such a file too, reports its readable records as pending, and backs them up. A detached file with a lasting read error now gives exit code 1 until it expires. The test is `inspectionReadsDetachedRecordsThatCountAsAbsent`, and the script is `offline_backup_omits_readable_detached_records.py`.
- A kill between the deletion of an expired segment and the write of `retained-index` was reported as damage, a regression of the first fix. The index is now saved first. That caused [CRASH-28](crash-28-retention-stops-on-full-disk.md). The test is `killDuringRetentionIsNoDamage`, and the script is `kill_during_retention_reports_damage.py`.

An independent tester of the settings and backup fixes (a model) showed that the inspection skips an intact detached segment once a part of it has been refetched, so the backup's feed starts after that gap and omits all earlier records too. Detached records from before a recovery were omitted too, and only reported.

The inspection now fills each gap from the detached files, newest first. It shares the rule for recoveries with a running replica (`DetachedFeed.attachGap`), and takes the lost indexes from the snapshot's state.
A developer (a model) found the same mistake for a segment that lies within another, as a copy in two passes leaves it: the outer segment's earlier records were omitted.
One attempt fixed all three. The backup still exits with 1 while the directory's repair is pending.
These tests failed before it: `FeedMaintenanceFaultTest.inspectionReadsAPartlyRefetchedDetachedSegment`, `InspectionDamageTest.segmentWithinAnotherHidesNoRecords`, and three of the four `DetachedRecoveryTest.inspection*`. The fourth checks that unproven records stay omitted.

## Why format 1 has no fix

cffc894's retention deletes the oldest segment's file and writes nothing else. Its limits are not stored in the directory, and can change at each start.
So an expiry and an accidental deletion of that file leave the same bytes, and an inspection must give both the same result.
Reporting both as damage would fail the offline backup of every intact directory of cffc894 whose feed has ever expired.

## The safe behaviour: unverifiable

**Impossible, not fixed.** Take two runs of cffc894 with the same writes. In the first, retention deletes `feed-1`. In the second, the retention is longer
and someone deletes that file. Neither changes another byte, and the retention setting is not in the directory. The inspection is a function of those bytes,
so it reports the same for both: damage is wrong for the first, and `damage none` for the second.

| Option | Result |
|---|---|
| Read the retention from `--config` | It may have differed at any earlier start, and the size limit depends on the volume |
| Exit with 1 for both | Every offline backup of a directory of cffc894 that is older than its retention fails, and nothing can repair it |
| State what is known | Chosen. The report has `damage unverifiable` with the missing range in place of `damage none`, the backup warns, and both exit with 0 |

An operator who needs a given index passes `--feed-from`, which exits with 1 if that is missing. The finding ends with the first start of a later release, which records the range as absent.
`InspectionDamageTest.deletedFirstFeedSegmentOfFormat1IsUnverifiable` replaces the expected failure.
`OfflineBackupTest.missingStartOfAFeedOfFormat1IsReportedAsUnverifiable` runs the commands on a directory that cffc894 wrote.
