# WRONG-64: the simulator's history check reports a correct result (no bug in the product)

**Found by.** A developer's campaign (a model): seed 50000524 of the simulator, among 8,000 at ec9c69fd.

**Symptom.** `HISTORY: sequence 1 of ClientId[...] returned a result that none of its entries has`.

**Cause.** The execution thread delivers a result before the protocol thread adds its entry to the feed, so `checkHistory` first runs the cluster until the feed has the highest answered index.
It computed that index once, as it has since 116c2e3f. In the millisecond that it waited for index 115, the next batch answered 116 to 119, and the check compared those results with a feed that lacked their entries.

**Fix.** The wait includes the results that are delivered during it. Its limit of 100 ms and all comparisons are unchanged. With only this change at ec9c69fd, the seed passes: the result equals its entry's.

**Wrong guesses.** The recent changes to resends and sessions were suspected first. The first directed test, with batches of up to 20 ms, passed without the fix.

**Cost.** None to the product. The wait scans the history once for each millisecond.

**Test.** `BackgroundExecutionTest.historyCheckWaitsForEntriesAnsweredDuringItsWait` fails with the same message without the fix.
