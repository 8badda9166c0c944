# OTHER-64: expired records count as damage after a failed write of `retained-index`

**Found by** an independent tester of the fix of CRASH-28 (a model), with `failed_retained_index_reports_damage.py`, in one of two runs.

**How it showed.** The file's fsync failed with EIO. Retention deleted the expired segment, the retry failed, and the replica stopped. `log` and `backup` then exited with 1. No retained record was lost.

**Cause.** To free a full disk, retention deletes segments although it could not save the index first (CRASH-28). The inspection cannot tell those from segments that were lost (LOSS-43).

**Open.** No fix was tried. Deleting only if the volume is full would stop a replica at a quota again, and would leave the case of a disk that stays full.

**Test.** `FeedMaintenanceFaultTest.expiredRecordsAreNoDamageIfTheRetainedIndexCannotBeSaved` is expected to fail.

**Ended** by [the retention index](retention-index.md), which replaced this mechanism.
