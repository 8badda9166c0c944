# OTHER-31: a returning replica started reads before an expired gap

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A replica was down while the size limit deleted later entries on its peers. A read without `from` then started at its old records, had no `truncated_before`, and failed with `log_compacted` on the next page.
The reproduction also showed that peers that had restarted since their last deletion fetched those records, and answered likewise.

**Cause.** The old records fitted under the size limit, and a read started at the first stored index. A restart forgot how far the size limit had deleted.

**Fix.** A read or an online backup without a first index starts after the last absent range that a replica's retention has passed, unless a recovery skipped that range. With `event`, it is `log_compacted`.
A start takes an absent prefix as expired if its feed is within two segments of the size limit.

**Alternatives.** Deleting the old records was rejected by reasoning: the limit is per replica, so one with a larger limit would lose its history on its peers' word. They stay readable with `from` until its own limit deletes them.

**Cost and limits.** An offline backup of such a directory has the old records, and reports the gap. An embedder's `getFirstFeedIndex` and the status name the first stored index.

**Tests.** `ExpiredGapTest` and `FeedTest.restartKeepsThePrefixThatTheSizeLimitDeletedExpired` fail without the fix, as did `returning_replica_serves_expired_prefix.py` in both modes.
