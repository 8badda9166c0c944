# CRASH-353: writes that pass the budget

Found by an independent tester of storage at its limits (a model).

## Symptom
- 312,056 events filled a working set of 48 MiB. `UpdateEvent` then gave each a closing time and a group, and was never rejected. The replica ended with `OutOfMemoryError` after 180,000 updates, and at each restart.
- One `AddSections` on an event with 63 channels passed the budget by 30 MiB, where the manual says 12.
- The tester's lead was right too: one transaction added 78 MiB to ten events that had just fitted together.

## Cause
`UpdateEvent` had no check, although a pending time and a membership are never evicted. `AddSections` ignored that every channel grows with the plan. A transaction checked its events together only before its first write.

## Fix
Inventory version 4 has three rules, and the checker's model has them too. Older entries keep their results, and a rolling restart enables it.

| Write | Rule |
|---|---|
| `UpdateEvent` | Rejected at the budget if it adds a first pending time or a first group. Changes and removals work |
| `AddSections` | Rejected if it would pass a budget by 12 MiB. Every smaller step stays valid below the budget |
| Transaction | Each write's working set has all of the transaction's events, at their present sizes |

A state that has already outgrown the heap refuses the start, and names a heap on which it can sell again. The limit is both copies of the heap's share, 128 MiB of 256, because a state above the budget still serves refunds and reads.
Only the catalog, the holds, the pending times and the memberships count. Streams are modelled at about three times their heap, so counting them would refuse a state that runs.

Two things made the start need more than the model says. It held the whole catalog twice, and now reads it in pieces. Each item of the timetable kept a copy of its group's id.

## Tests
`BudgetOvershootTest` runs each of the three writes under versions 3 and 4. `InventoryDifferentialTest` compares the rules with the model, and `IndexTooLargeTest` covers the start.
