# LOSS-1: a wrong wall clock deleted the change feed

**Found by.** An independent tester of storage (a model).

**Symptom.** A clock that was 8 days ahead for 1 s deleted every segment but the newest. A segment that was created under a clock 8 days behind did the same, also on a peer that fetched it.

**Cause.** `Feed.applyRetention` compared the wall clock with stored wall times, and nothing else.

**Fix.** Records expire only if they are too old by the wall clock and by log time, which is replicated and does not run ahead. A segment's log time is read from its first record, so no format changes. The scrubber's daily interval now also ends after a backward step. The campaign's clock steps move storage's clock by 8 days.

**Attempts and alternatives.** Log time alone was considered and not built: a leader's fast oscillator would shorten the retention. Giving every entry of the test fixture a log time broke `BatchStorageTest`, so only the tests of age set one. A clock far ahead also blocked the expiry: [OTHER-23](other-23-future-segment-blocks-expiry.md).

**Cost and limits.** An idle or stopped cluster keeps records beyond `log_retention`, until later entries show the time. The size limit still applies.

**Tests.** `FeedClockTest`; planted bug `feed-expires-by-wall-clock`.

**Rerun.** `wall_clock_step_deletes_feed.py`, also with `--all`, and `wall_clock_behind_spreads_feed_loss.py` pass (one run each).
