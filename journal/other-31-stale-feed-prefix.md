# OTHER-31: a returning replica started reads before an expired gap

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A replica was down while the size limit deleted later entries on its peers. A read without `from` then started at its old records, had no `truncated_before`, and failed with `log_compacted` on the next page.
The reproduction also showed that peers that had restarted since their last deletion fetched those records, and answered likewise.

**Cause.** The old records fitted under the size limit, and a read started at the first stored index. A restart forgot how far the size limit had deleted.

**Fix.** A read without a first index starts after the last absent range that most peers' retention has passed, unless a recovery skipped that range. With `event`, it is `log_compacted`.
A start takes an absent prefix as expired if its feed is within two segments of the size limit.

**Alternatives.** Deleting the old records was rejected by reasoning: the limit is per replica, so one with a larger limit would lose its history on its peers' word. They stay readable with `from` until its own limit deletes them.

**Cost and limits.** A backup of such a replica has the old records, and reports the gap. The first fix omitted them from an online backup, which caused [LOSS-36](loss-36-backup-omits-retained-records.md). An embedder's `getFirstFeedIndex` and the status name the first stored index.

**After a larger retention.** An independent tester of the backup and recovery fixes (a model) restarted the peers with a larger `log_retention` (`raised_retention_spreads_expired_prefix.py`).
They fetched the old records, so reads on every replica started before the gap. The file `retained-index` now keeps the first retained index. A start never takes it above a record that is on disk.
That alone would keep a replica whose limit was too small from ever fetching its history again. So once the retention has room, the index falls to the start of the peers' records that adjoin it.
`FeedTest.restartWithALargerSizeLimitKeepsTheDeletedPrefixExpired` failed before, and two tests of `FeedHistoryTest` cover both directions. It costs two fsyncs for each deletion, on the maintenance thread.
The script required exit code 0 of the returning replica's backup, which is LOSS-36. It now requires 1 there.

**With most peers down.** Three replicas can commit and delete entries alone, so the retention of three peers now suffices, as does that of most peers.
If one of those three is also unreachable or replaced, a read starts at the old records, and then gets `log_compacted`: the heartbeats are then those of a lost record beside two small limits.
`ExpiredGapTest.readStartsAfterTheGapThatOnlyOnePeerReportsAsDeleted` is expected to fail.

**Tests.** `ExpiredGapTest` and `FeedTest.restartKeepsThePrefixThatTheSizeLimitDeletedExpired` fail without the fix, as did `returning_replica_serves_expired_prefix.py` in both modes.

**Ended** by [the retention index](retention-index.md), which replaced this mechanism.
