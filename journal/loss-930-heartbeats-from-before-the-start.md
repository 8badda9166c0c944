# LOSS-930: heartbeats from before a start shortened the wait for holders

**Found by** the campaign, as `INVALID_PROMOTION` in seed 810000419 at a408132e. No run lost a write, and none was on real processes.

**Symptom.** A restarted replica voted with `e - 1` peers after 3.2 s instead of 4. After a rollback, a holder that returns within the promised 4 s would be too late.

**Cause.** [LOSS-37's fix](loss-37-delayed-heartbeats-shorten-holder-wait.md) counts the sum of a peer's heartbeat intervals, up to the local clocks' time. A link with a delay of 0.86 s delivered heartbeats from before the start and then healed, so that sum ran ahead. A jump of both local clocks removed its bound.
The code is older than the fixes that moved the seed's schedule.

**Fix.** Only the heartbeats after a peer's first reply to this start count. `VoteLeaseTimeout`, the clock's other user, already had that rule.
The seed's trace is the same up to the old promotion, which now comes after 4.04 s.

**Cost.** A stall before a peer's first reply prolongs the wait.

**Test.** `RestartTest.heartbeatsFromBeforeTheStartDoNotShortenTheWaitForHolders`, which fails without the fix.
