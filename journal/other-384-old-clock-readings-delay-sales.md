# OTHER-384: sales open ever later while the leader is cut from five peers

**Open.** No fix has been attempted. **Found by** an independent tester (a model), on nine processes.

**Symptom.** With correct clocks, a sale opened 565 ms late after 500 s of the partition: about 3.6 s for each hour. With four peers cut it was on time.

**Cause.** `MedianWallClock` extrapolates each peer's last reading 0.1% slow, without an age limit. With five old readings the median is one of them.

**Suggested fix.** Pass on peers' readings in heartbeats, or leave out old readings once a majority has been heard. The second lets a wrong minority decide. Fix it together with [OTHER-401](other-401-fast-oscillator-opens-sales-early.md).

**Test.** `ScheduledSaleTest.saleOpensOnTimeAfterTheLeaderHasBeenCutFromFivePeersForLong` is expected to fail.
