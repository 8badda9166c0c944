# OTHER-23: a creation time in the future blocked the feed's expiry

**Found by.** An independent tester of the fixes to storage and recovery (a model).

**Symptom.** A wall clock was a year ahead for 2 s. With `log_retention=8s`, that replica then kept 41 s of records. e15b2a44 has the bug too.

**Cause.** The expiry stopped at the first segment whose successor was not old enough by its stored wall time.

**Fix.** Log time alone decides if the creation time is more than the retention age in the future. See [LOSS-1](loss-1-wall-clock-deletes-feed.md) for the two clocks.

**Cost and limits.** A smaller error still delays the expiry by its size.

**Tests.** `FeedClockTest.clockThatWasAheadDoesNotBlockTheExpiry` failed before the fix.

**Rerun.** `clock_step_blocks_retention.py` passes (two runs).
