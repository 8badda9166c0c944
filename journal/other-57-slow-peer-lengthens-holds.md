# OTHER-57: one slow clock lengthens every hold (impossible)

**Found by.** A review of the guarantees against e15b2a44 (a model). The fix of [WRONG-18](wrong-18-fast-clocks-end-holds.md) caused it, and had listed it as a limit. The guarantees say 0.1% again.

**Symptom.** With one of nine clocks 5% slow, a hold of 30 s lasts over 30.5 s.

**Cause.** Log time follows the slowest peer, up to about 15%, so that one correct clock keeps a hold.

**Why no fix keeps both promises.** In one run, eight replicas' clocks have the rate 1.05 and one has 1. In another, eight have 1 and one has 1/1.05, and every delay is 5% longer.
Each replica gets the same messages at the same readings of all its clocks, so any rule expires the hold at the same reading R of the leader's clock.
The first run needs R of at least 31.5 s, or the hold ends early. The second needs R of about 30.03 s.

Ignoring the slowest of eight peers chooses the second run, and passes the tests of WRONG-18 that have three replicas. It was not done: a hold that ends early lets another buyer take its seat, and one that ends late does not.

**Test.** `ClockFaultTest.fastClocksOfAllButOneReplicaDoNotShortenHold` is the first run. `slowClocksOfOneReplicaDoNotDelayExpiry` is the second, and is expected to fail.

## It contradicts WRONG-65

WRONG-65 requires that one correct clock keeps a hold against fast clocks on all other replicas. A constant delay is its easiest case, and that is the first run above.
Dividing every clock's rate and multiplying every delay by 1.05 gives the second run. The fault model bounds no delay, and replicas have no other source of time: a wall clock is scaled like the rest.
So no protocol, with any messages, satisfies both rows. [Round-trip bounds](round-trip-clock-bounds.md) separate rates from delays, but measure only the ratio of two rates.

We keep the side that is never early, and the [guarantees](../docs/concepts/guarantees.md#limits) state the lateness. The expected failure became `ClockFaultTest.slowClocksOfOneReplicaLengthenHoldOnlyByTheirRate`: the hold lasts from 31.4 to 32 s.
Comparing raw clocks would keep one peer's NTP slew from lengthening holds. It was not done, because a boot clock that NTP corrects is the only witness against a batch of fast oscillators.
