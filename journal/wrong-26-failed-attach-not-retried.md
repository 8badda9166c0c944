# WRONG-26: intact records stayed out of the feed after read errors

**Found by.** An independent tester of the fixes to storage and recovery (a model).

**Symptom.** Reads of the feed failed intermittently on all replicas for 15 s. Afterwards the feed refused all 400 orders with a definite answer, until a restart.

**Cause.** An attach verifies its copy through a second file handle, but asked only the source's handle for read errors. The indexes counted as tried, and then as absent.

**Fix.** A copy that fails its verification is a failed attempt, and is repeated each second without a limit.

**The same mistake elsewhere.** Reading the other repairs, and the tester's leads, gave these cases. Each was shown by a test only, not on real processes.

| Case | Effect in the test | Fix |
|---|---|---|
| The copy of the records after a corrupt one was unreadable | The file was truncated: 430 intact records lost | The file is detached |
| A second start had read errors in the same segment | Its prefix overwrote the detached file: 271 records lost | A detached file gets an unused name |
| A start with a damaged snapshot could not read a segment | It was deleted: 500 records lost | It is detached |
| Errors outlasted the 30 attempts | The records stayed absent | Another attempt each minute |
| A fetched file was unreadable | The replica stopped | It is fetched again |
| A copy in two passes left a segment inside a current one | The current one was truncated: 380 records lost | The contained one is deleted |

**Attempts and alternatives.** Detaching the file at every corruption was rejected by reasoning: a crash during the replacement would take all its records out of the feed until an attach.

**Cost and limits.** A block that stays unreadable for 30 attempts, and has no other copy, is answered with `log_compacted` until it can be read again. Detached files do not count toward the feed's size limit.

**Tests.** `FeedReadErrorTest` and `FeedHistoryTest.recordsReturnAfterReadErrorsThatOutlastTheAttempts` failed before the fix. The random campaign has no read errors.

**Rerun.** `failed_attach_is_not_retried.py` passes (one run).
