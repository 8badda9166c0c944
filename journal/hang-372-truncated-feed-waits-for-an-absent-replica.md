# HANG-372: HANG-29 is back

**Found by** an [independent test](independent-test-of-the-last-changes.md), and raised again by a review (both models).

**Symptom.** After an upgrade with a truncated feed and one replica down, a read from the feed's start is `unknown` and a backup fails, for 5 minutes. [HANG-29's](hang-29-truncated-feed-after-upgrade.md) test allowed 20 s, and its port 310 s.

**Cause.** The log of an earlier release has no retention index, and the absent replica may have the earlier records. So they count as unreachable until `ABSENCE_TIMEOUT_NANOS` has passed.

**Fix.** `unknown` is right for an explicit index, and stays. A read without `from`, and a backup, start at `PeerFeeds.findStartIndex`: after what the earlier release had deleted on this replica, unless another has reported it. `truncated_before`, the backup's `feed_first_index` and the status name it.

| Option | Verdict |
|---|---|
| Record the prefix as absent again | That is OTHER-36: a peer's longer history would never be fetched |
| Skip what is below this replica's own expiry index | The upgrade can raise the retention, as the test's does, and the prefix is then within it |
| Skip any unreachable prefix | A rebuilt replica that is cut off would omit records that three peers have |
| Skip a prefix that an election quorum lacks | A retained record has more copies than can be absent. But a backup would omit what only an absent replica with a larger limit keeps, where it fails today |
| The same, only while no retention index is logged | Built, and wrong: [WRONG-620](wrong-620-backup-skips-a-retained-prefix.md) |
| **Skip only what this start has converted** | Chosen. The earlier release omitted the same records |

**Cost.** As before the upgrade, a reader of the whole feed does not get a prefix that only a replica that has not started yet has. It is told where it starts.

**Open.** The converted range is only in memory, so a second start waits again. A file would keep it, but would have to end once the absent replica has been seen; that was not built.

**Test.** `UpgradeTest.test_truncated_feed_is_served_and_backed_up_within_20_s_while_a_replica_is_down` has the original bound, and was the expected failure. It needs a checkout of cffc894 or 30b2e9ac, and passed with cffc894, as did the tester's script. CI skips it, and runs `FeedHistoryTest.feedStartsAfterAPrefixThatAnEarlierReleaseDeleted`.
