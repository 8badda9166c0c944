# WRONG-65: a stalling link hides the only correct clock (open)

**Found by.** The developer of the fix of [OTHER-56](other-56-jitter-slows-log-time.md) (a model), in the simulator. It was not tried on real processes.

**Symptom.** The clocks of the leader and of one of its two peers are 8% fast, and the delay from the other peer alternates between 0 and 700 ms. A hold ends early, although one clock is correct.

**Cause.** `LogClock` takes a sudden rise of its lead over one peer for a delay or a stopped clock, and moves that peer's baseline. The gain of the fast clocks during that rise is never discarded.

**Attempt.** The fix of OTHER-56 tolerates rises within the measured jitter. In runs of `LogClock` alone, for 120 s with 5% of gain and a random delay of 0 to 100 ms for each heartbeat, the confirmed time gained up to 2.8 s before it. It now gains 0.12 s, as it does without jitter.
Rises beyond the measured jitter remain. Following every rise would let one stopped clock stop all expiry.

**Test.** `LogTimeTest.onePeersCorrectClockKeepsHoldDespiteStallsOfItsLink` is expected to fail. It also failed before that fix.
