# WRONG-65: a stalling link hides the only correct clock

**Found by.** The developer of the fix of [OTHER-56](other-56-jitter-slows-log-time.md) (a model), in the simulator. It was not tried on real processes.

**Symptom.** The clocks of the leader and of one of its two peers are 8% fast, and the delay from the other peer alternates between 0 and 700 ms. A hold ends early, although one clock is correct.

**Cause.** `LogClock` takes a sudden rise of its lead over one peer for a delay or a stopped clock, and moves that peer's baseline. The gain of the fast clocks during that rise is never discarded.

**Attempt.** The fix of OTHER-56 tolerates rises within the measured jitter. In runs of `LogClock` alone, for 120 s with 5% of gain and a random delay of 0 to 100 ms for each heartbeat, the confirmed time gained up to 2.8 s before it. It now gains 0.12 s, as it does without jitter.
Rises beyond the measured jitter remain. Following every rise would let one stopped clock stop all expiry.

**Test.** `LogTimeTest.onePeersCorrectClockKeepsHoldDespiteStallsOfItsLink` is expected to fail. It also failed before that fix.

## Fix

[Round-trip bounds](round-trip-clock-bounds.md) replaced the baseline and the jitter estimate. A delay now widens the bounds and leaves the comparison intact, and the test passes.
A peer that never answers cannot be told from a dead one, which belongs to [WRONG-18](wrong-18-fast-clocks-end-holds.md).
