# HANG-190: a write that a group limits loaded all of the group's events

**Found by** an [independent tester](independent-test-sales.md), a model. It is partly fixed.

**Symptom.** The first write in a group of 100 events with a million orders, after a restart, made all other writes wait for 333 ms. That grows with the group, up to the working set's budget.

**Cause.** The limit counts a buyer's seats in the events themselves, so it needed all of them in memory.

## Fix
`GroupLoads` skips each event on disk that has no holds, and that the index of orders by buyer does not name for this buyer. The count is the same, so old entries keep their results and no version changes.
The budget still rejects a group that does not fit as a whole, since that decides results.

| Question | Decision |
|---|---|
| A search costs a read for each run of 524,288 orders, and a suspension | The group is loaded instead if that is cheaper, by 32 KiB for a run |
| A sale would search for every buyer, for ever | While a group's writes are under 1 s apart, each loads one more event. The leader [counts](hang-373-cold-writes-delay-a-sale.md) that load, so other writes pass between them |
| Loading those in the background instead | Rejected by reading: a prefetch skips events above a quarter of the resident limit, so such a sale would stay slow |
| A damaged run | The write loads the whole group. Waiting for the repair could last for ever once the peers have removed that run |
| An index that still lacks old orders, or a buyer with over 101 events | The events that it may lack are loaded |
| A filter of buyers for each event | It would change the catalog's format, and old events would lack it |

A first version chose between searching and loading again when the command ran. A concurrent prefetch could change that choice, and the command would then have read from disk on the executing thread. It now always searches if an event is still on disk.

## What remains
One write waits for its own events together, and all later entries with it: the up to 100 events of a transaction, or those of a group that have holds or the buyer's orders.
Holding it at the leader until they are loaded would only move the wait to the followers, which learn of the write at its append. They would need a message that announces it. That was not built.

## Tests
`PagedInventoryTest.firstOrderOfABuyerDoesNotLoadTheWholeGroup`, and `GroupLoadsTest`, which compares results with a resident group and forbids reads during a command.
`GroupLoadsTest.firstOrderOfABuyerDoesNotLoadTheEventsOfOtherBuyersHolds` is expected to fail.
