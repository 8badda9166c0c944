# OTHER-384: sales open ever later while the leader is cut from five peers

**Fixed** while any peer of the leader reaches the others, and open otherwise. **Found by** an independent tester (a model), on nine processes.

**Symptom.** With correct clocks, a sale opened 565 ms late after 500 s of the partition: about 3.6 s for each hour. With four peers cut it was on time.

**Cause.** `MedianWallClock` extrapolates each peer's last reading 0.1% slow, without an age limit. With five old readings the median is one of them.

**Fix.** A follower answers the leader's heartbeat with a `RelayedReport` for each peer that it reaches and the leader does not. It has a lower bound of that peer's clock, and the leader treats it as a reply whose round trip is the sum of both links.
Leaving out old readings would let three of the four reachable clocks decide. Using a follower's own median would trust that one clock.

**What remains.** If five replicas are down, or cut from all four others, the delay still grows. No rule ends that and keeps a wrong minority from opening a sale early. In one run the four have correct clocks. In another, all their oscillators and wall clocks are 0.1% fast, as they may be without a time server. They observe the same in both, so a sale that is on time in the first is early in the second. The brief promises progress only with seven.

**Tests.** `ScheduledSaleTest.saleOpensOnTimeAfterTheLeaderHasBeenCutFromFivePeersForLong`. `MedianWallClockTest.timeIsNotLateAfterAMajorityHasBeenDownForAnHour` is expected to fail.

On nine processes, the tester's sale opened 0 ms late after 400 s of the partition.
