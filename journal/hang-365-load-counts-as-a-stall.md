# HANG-365: a long load counts as a stalled disk

Found by an independent review of the design, and shown on real processes by an independent tester of storage (both models).

## Symptom
After a restart, one order in a group of 200 events took 2.4 to 7.4 s to load. Every replica ran the same load, so each leader in turn handed off for its "slow disk", and the last one stepped down.

## Cause
The stall's stopwatch ran from the start of an entry's load to its end, which is mostly parsing.

## Fix
A load reports each part that it reads, each order that it indexes and each event that it spills, and the stopwatch restarts at the next flush. Prefetches count too, because the entry's load is queued behind them.
Restarting it only between events, as both reports suggested, would still depose the leader for one event of five million orders. A failed load restarts nothing, because a repair relies on that stall.

## Tests
`StateLoadsTest.loadThatMakesProgressIsNoStalledDisk` and `LoadReservationTest.loadReportsProgressWithinOneEvent`. `PagedStateTest.leaderWhoseLoadHangsHandsOff` still passes.
