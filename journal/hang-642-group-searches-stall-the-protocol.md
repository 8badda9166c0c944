# HANG-642: transactions in a group on disk stalled the protocol thread

**Found by** an independent tester, a model, in the fix of [HANG-190](hang-190-group-loads-all-events.md). No release has it.

**Symptom.** 30 transactions of 100 orders, in a group of 200 small events on disk, cost each protocol thread 8 to 19 s of CPU time, against 1 s for 0.1.0. Leaders changed, and another sale went unanswered.

**Cause.** Each write decoded a catalog page for every event of the group, to learn whether that has holds: 20,000 for one command, at each of several looks at it. Each command loaded only one more event.
The choice between a search and a load had counted the index's reads, but not this.

**Fix.** A command examines each group once. It loads the group whole if it has more than four writes in it, or if that is cheaper, with 8 KiB for each event that a search would examine.

The tester's run then took 0.4 to 0.6 s of each protocol thread, and the leader stayed.

**Test.** `GroupLoadsTest.transactionOfManyWritesLoadsItsGroupAtOnce`. That class's events now have 60,000 seats, so that its other tests still search.
