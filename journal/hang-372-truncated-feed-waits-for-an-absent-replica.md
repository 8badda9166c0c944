# HANG-372: HANG-29 is back

**Open.** No fix has been attempted. **Found by** an [independent test](independent-test-of-the-last-changes.md), and raised again by a review (both models).

**Symptom.** After an upgrade with a truncated feed and one replica down, a read from the feed's start is `unknown` and a backup fails, for 5 minutes. [HANG-29's](hang-29-truncated-feed-after-upgrade.md) test allowed 20 s, and its port 310 s.

**Cause.** The log of an earlier release has no retention index, and the absent replica may have the earlier records. So they count as unreachable until `ABSENCE_TIMEOUT_NANOS` has passed.

**Suggested fix.** `unknown` is right for an explicit index. A read without `from`, and a backup, can start at the first reachable index and name it in `truncated_before`.

**Test.** `UpgradeTest.test_truncated_feed_is_served_and_backed_up_within_20_s_while_a_replica_is_down` has the original bound, and is expected to fail. It fails with cffc894 and 30b2e9ac, and an upgrade from 0.1.0 is not affected. It needs a checkout of one of those, so CI skips it.
