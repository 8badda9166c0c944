# OTHER-391: the manual contradicts itself

A reviewer (a model) found these by comparing the manual's pages. The OpenAPI document is fixed (`OpenApiDocumentTest`), and most of the passages are corrected.

## What remains

In these, the stronger text stays although the system does not keep it:

- Operations outside the memory budget's list are said to keep working. But a transaction is checked against the working set's budget before any write runs, whatever its writes are, so one of only refunds can be `memory_budget_exceeded`.
- Only three copied replicas are said to need all nine. Without a leader, one copy needs all its peers.
- A hold is said not to expire within `expires_in_s`. That can be too high after a machine's pause.
- Ids are said never to be reused, and to stay through a recovery. Those of two restores can overlap, and a recovery raises those of an earlier release's uncertain entries.

## Test

`BudgetOvershootTest.transactionOfRefundsCommitsAtTheBudget` is expected to fail. The other three are from reading, and have no test.
