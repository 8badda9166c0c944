# CRASH-810: the order index filled a volume below its budget

**Found by** an independent tester, a model, with no fault.

**Symptom.** One-seat orders rotated over 14,100 events with ids of 128 characters, on a heap of 256 MiB. After 1,353,600 orders, at 73 of the budget's 96 MiB, the replica had filled its 384 MiB, and could not restart.

**Cause.** Each run of the index stores its events' ids, outside the disk budget. [CRASH-640](crash-640-order-index-ids.md)'s fix ended these runs after 16,384 orders, so the index took 119 bytes for each order, which is modelled as 24.
Full runs do the same with 500,000 events. So do the entries in memory with only 1,024, as a snapshot stores the ids of each chunk: up to 70 MB.

## Fix
From inventory version 4 on, with a disk budget:

- The index sums the ids in its runs. What exceeds one id for each event and a 32nd of the budget starts a [rebuild](other-385-order-index.md). That adds the orders event by event, so its runs repeat few ids.
- Until the rebuild ends, the excess counts in the disk budget, as orders can come faster than it runs.
- A run also ends once its chunks' stored ids can exceed a 32nd of the budget.

| Option | Why not |
|---|---|
| Only count the ids | Such a cluster would sell a fifth of the documented seats, and deletions might free nothing |
| Only rebuild | At 160 events a second it takes 88 s here, and the tester's orders filled the volume in a few minutes on a busy machine |
| Store a number or a hash for each event | A search needs the ids in order. A dictionary on disk is a new kind of unit, with its own repair |

These were weighed by reasoning.

**Costs.** Such sales can be `memory_budget_exceeded` until the rebuild ends, and are rebuilt again and again while they last. Every order takes a hash lookup. The snapshot has two more numbers.
A replay past a damaged event adds 129 bytes to its margin for each write, as its index can differ. The checker's model does not have the rule, which starts at 2 MiB of repeated ids. Runs from before version 4 are not counted.

## Tests
`PagedInventoryTest.repeatedIdsOfTheOrderIndexCountInTheDiskBudgetUntilARebuild` and `idsOfTheOrderIndexInMemoryTakeLittleOfTheDiskBudget`. Without the fix the first is never rejected, and the second stores 14.9 MB under a budget of 8 MiB.
The tester's run on 256 MiB, which had stopped after 705,000 orders, was rejected after about 200,000 with 94 MiB in use.
Its sales resumed about 230 s later, after two rebuilds, as the first does not remove the runs of the orders that arrive during it. They reached the budget again within a minute.
