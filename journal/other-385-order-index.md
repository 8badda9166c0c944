# OTHER-385: the buyers' order index never shrank

## How it showed
A review and a tester, both models, found it. After 1,650,000 orders in deleted events, `inventory_bytes` was 0 and the snapshot had 13 MB: 8 bytes for each order, outside the disk budget.

## Fix
The index is rebuilt when its runs have more than twice as many entries as the inventory can have orders, and one further run. The catalog has no order counts, so the bound is the derived bytes divided by an order's 20.
`OrderBackfill` then adds every event's orders again, by the same `IndexOrders` commands as after an upgrade, and removes the earlier runs. Queries use the old and the new entries meanwhile.
The index is thus proportional to the present inventory, plus at most three runs.

The rule is replicated, so it needs inventory version 4. A snapshot has two further numbers once a rebuild has begun, and is otherwise unchanged.

| Option | Why not |
|---|---|
| Remove a run when all its events are deleted | One event that sells for years keeps every run |
| Filter one run at a time | A run does not show refunds, and reading it in a command would block execution on the disk |
| Count the index in the disk budget | Deleting events would then not make room |

## The cost
A rebuild loads each event once, and a write waits for a load that the prefetch has not finished. It happens only after at least half of the entries have lost their orders.

The work also showed that a backfill did not end if its last remaining event was deleted. Under version 4 it does.

## Test
`PagedInventoryTest.orderIndexIsRebuiltWithoutTheOrdersOfDeletedEvents`.
