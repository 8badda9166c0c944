# HANG-370: at the working set's budget, `ListBuyerOrders` times out beside any writes

Found by an independent tester of storage at its limits (a model).

## Symptom
Named streams filled the budget. Beside 260 to 660 appends a second, 5 of 6 reads of one buyer's orders in 60 events timed out.

## Cause
A page needs its events in memory together. The indexes left no room for them, so each write evicted what had been loaded, and the query started again.

## Fix
A query's reservation pins its events from before their load until its answer, outside the resident limit (heap-account.md). It names all of the page's events, not only the missing ones: otherwise the one event that was resident is evicted while the others load, and the rounds alternate.

## Tests
`LoadReservationTest.pageOfBuyerOrdersOutlastsWritesAtTheBudget`. In the tester's script, 0 of 6 reads fail beside 1,008 appends a second.
