# CRASH-26: a feed segment that could not be opened prevented every start

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** With mode 000 on an old segment, feed reads were `unknown`, the status counted a complete copy, and each restart failed.

**Cause.** `FeedFile` handled errors of `read`, but not of `open`.

**Fix.** All blocks of such a file count as unreadable, so it is detached and fetched again. An error that also affects the directory, such as a lack of descriptors, is still thrown.

**Attempts and alternatives.** One attempt. Taking the file as empty was rejected by reasoning: a damaged start bounds a file's indexes by its size, and would have deleted it.

**Cost and limits.** The replica still stops if the file cannot be renamed either. That breaks no promise, because a failed write is documented to stop it.

**Tests.** `FeedReadErrorTest.unopenableSegmentBecomesAGapAndKeepsItsRecords` failed before the fix. The script is `unopenable_feed_segment_stops_replica.py`.

**Follow-up.** An independent tester of the feed and client fixes (a model) showed that an unopenable newest segment still stopped the replica, because `Feed.syncSegments` opened it directly. It now becomes a gap, as in a read. A failed fsync still stops the replica. That fix caused [LOSS-44](loss-44-detached-segment-not-synced.md). `FeedMaintenanceFaultTest.segmentThatCannotBeOpenedForAnFsyncBecomesAGap` failed before the fix. The script is `unopenable_active_segment_stops_replica.py`.

**If `stat` fails too.** Reads and starts still failed, because a start needs the size to bound the indexes. `FeedFile` now assumes a size that bounds the indexes of any segment, which took one attempt. `FeedReadErrorTest.unopenableSegmentWithAnUnreadableSizeDoesNotPreventTheStart` and the script `offline_backup_omits_records_before_recovery.py` failed before that.
