# OTHER-61: jitter slows log time again after a short partition

**Found by.** An independent tester of the settings fixes (a model). It is the rest of OTHER-56, and e15b2a44 does not have it.

**Symptom.** One follower has 100% jitter on a round trip of 250 ms, and is isolated twice for about 1 s. A hold of 60 s ends 0.8 s late, against 0.3 s without the partitions and 0.1 s at e15b2a44. No hold ends early.

**Cause.** `JitterEstimator` returns 0 for 30 to 60 s after a decrease of over 500 ms, so `LogClock` discards that peer's jitter as drift.

**Why it is open.** No fix was built. Capping the estimate at 500 ms was rejected by reasoning, since every election after an outage would discard that much.
Keeping the estimate from before the outage needs a rule for where an outage starts and ends, because queued heartbeats lower the lead in small steps. That changes the clock that keeps holds from ending early, with no time left for an independent test.

**Test.** `LogTimeTest.jitterAfterShortPartitionsDelaysExpiryByABoundedTime` is expected to fail. The script is `upgrade/outage_disables_jitter_estimate.py`.

## Fix

`JitterEstimator` is gone. With [round-trip bounds](round-trip-clock-bounds.md) no delay slows log time, and the test passes.
