# OTHER-391: the manual contradicts itself

A reviewer (a model) found these by comparing the manual's pages. The OpenAPI document is fixed (`OpenApiDocumentTest`), and most of the passages are corrected.

## What remains

Here the stronger text stays although the system does not keep it:

- Operations outside the memory budget's list are said to keep working. But a transaction is checked against the working set's budget before any write runs, whatever its writes are, so one of only refunds can be `memory_budget_exceeded`.

## Where the system cannot keep the stronger text

These three passages now say what the manual's other pages already did. No behaviour changed. An earlier independent review had found each of the limits sound.

| The stronger text | Why no system keeps it |
|---|---|
| Only three copied replicas need all nine | One copy matters only if two other replicas are down. It may be of any age, and those two may be the other holders of a commit. Six replicas then have their data, and a vote could lose the sale. `CopiedDirectoryTest.copyDoesNotVoteHoweverLongTheHoldersAreDown` tests the safe behaviour |
| A hold never expires within `expires_in_s` | A replica whose machine was paused with its clocks stopped cannot see the pause until a peer answers |
| Ids are never reused, and stay through a recovery | Two restores of the same data do not know of each other, so only chance separates their ids. An entry of a release before 0.1.0 does not carry its original index, from which its ids would have to be derived |

## Test

`BudgetOvershootTest.transactionOfRefundsCommitsAtTheBudget` is expected to fail.
