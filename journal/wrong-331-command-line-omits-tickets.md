# WRONG-331: the command line omits check-ins and a transfer's order

Found by an independent tester of the user's journeys (a model).

**Symptom.** `order list --buyer B` showed used tickets as unused. `transaction` printed only `ok` for a transfer or a check-in.

**Cause.** The list across events and transactions were written beside transfers and check-ins, each with its own formatting.

**Fix.** Both lists share one function, and a transaction prints each write as that write's own command does.

**Test.** `InventoryTextTest`.
