# OTHER-57: one slow clock lengthens every hold (open)

**Found by.** A review of the guarantees against e15b2a44 (a model). The fix of [WRONG-18](wrong-18-fast-clocks-end-holds.md) caused it, and had listed it as a limit. The guarantees say 0.1% again.

**Symptom.** With one of nine clocks 5% slow, a hold of 30 s lasts over 30.5 s.

**Cause.** Log time follows the slowest peer, up to about 15%, so that one correct clock keeps a hold.

**Why no fix keeps both promises.** In one run, eight replicas' clocks have the rate 1.05 and one has 1. In another, eight have 1 and one has 1/1.05, and every delay is 5% longer.
Each replica gets the same messages at the same readings of all its clocks, so any rule expires the hold at the same reading R of the leader's clock.
The first run needs R of at least 31.5 s, or the hold ends early. The second needs R of about 30.03 s.

Ignoring the slowest of eight peers chooses the second run, and passes the tests of WRONG-18 that have three replicas. It was not done: a hold that ends early lets another buyer take its seat, and one that ends late does not.

**Test.** `ClockFaultTest.fastClocksOfAllButOneReplicaDoNotShortenHold` is the first run. `slowClocksOfOneReplicaDoNotDelayExpiry` is the second, and is expected to fail.
