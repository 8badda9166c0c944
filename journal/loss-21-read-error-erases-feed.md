# LOSS-21: a temporary read error erased feed records

**Found by.** An independent tester of the fixes to storage and recovery (a model).

**Symptom.** Reads of the feed failed during one request, on one of three replicas at a time. Afterwards 379 of 400 orders were in no feed, although the status reported three complete copies.

**Cause.** The fix of [CRASH-7](crash-7-unreadable-feed-sector.md) copied the start of a segment without verifying the copy, on the wrong guess that it had just been read. Unreadable blocks became zeros, and the intact original was deleted once the rest was fetched. No release had the bug.

**Fix.** Every copy is verified, and only its valid records count as stored. A segment that is detached at run time is attached again without a restart.

**Cost and limits.** A repair reads its copy once more. The fix left [WRONG-26](wrong-26-failed-attach-not-retried.md).

**Tests.** `FeedHistoryTest.temporaryReadErrorOnEveryReplicaLosesNoRecord` and `DamageIsolationTest.temporaryReadErrorLeavesNoUnverifiedCopy`.

**Rerun.** `transient_read_error_erases_feed.py` passes, also with `--simultaneous` (one run each after this fix, and after that of WRONG-26).
