# OTHER-391: the manual contradicts itself

A reviewer (a model) found these by comparing the manual's pages. The OpenAPI document is fixed (`OpenApiDocumentTest`), and most of the passages are corrected.

## A transaction of only refunds

Operations outside the memory budget's list are said to keep working. But a transaction was checked against the working set's budget before any write ran, whatever its writes were. Once holds and other indexes filled that budget, two refunds on tiny events were `memory_budget_exceeded`.

From inventory version 4 on, a transaction without a write that the budget limits counts only its events, and those may exceed the budget by 12 MiB. That needs no more heap than one write to the largest event beside the same indexes.

**It is still rejected if its events together exceed that.** The undo log needs them all in memory, and 100 events can have 100 times the budget.
Running it event by event, once on trial and once in earnest, was rejected by reading: the 200 loads would be inside one command, where a damaged event stops the replica instead of awaiting its repair.

A later probe ran that schedule with the existing commands: for each event a transaction that refunds and aborts, and then one that commits. It had 20 events of 150,000 orders, 8.6 MB each, and 12 MiB of memory.
The heap stayed at one event. The 40 loads of 345 MB took 0.6 s of CPU time with the files in memory, and one command would have to include them all.
At that rate, 100 events of the smallest heap's 48 MiB stop all writes on every replica for 17 s, and larger events for minutes. That trades a rejection, after which the refunds work one by one, for an outage. It was not built.

| Other option, by reasoning | Why not |
|---|---|
| Check the orders from disk without loading their events, or spill the undo log | Either saves only the trial's half of the loads |
| Let other writes run between the loads | Readers of those events would have to wait, and later entries to pass an earlier one |
| Keep the refunds pending until their event is next loaded | The catalog's sizes and a snapshot's bytes must not depend on which events are resident |

## Where the system cannot keep the stronger text

These three passages now say what the manual's other pages already did. No behaviour changed. An earlier independent review had found each of the limits sound.
A [later one](review-of-the-outage-fixes.md) agrees with the arguments, but a corrected text is no fix. So the three stay known issues, as impossible.

| The stronger text | Why no system keeps it |
|---|---|
| Only three copied replicas need all nine | One copy matters only if two other replicas are down. It may be of any age, and those two may be the other holders of a commit. Six replicas then have their data, and a vote could lose the sale. `CopiedDirectoryTest.copyDoesNotVoteHoweverLongTheHoldersAreDown` tests the safe behaviour |
| A hold never expires within `expires_in_s` | A replica whose machine was paused with its clocks stopped cannot see the pause until a peer answers |
| Ids are never reused, and stay through a recovery | Two restores of the same data do not know of each other, so only chance separates their ids. An entry of a release before 0.1.0 does not carry its original index, from which its ids would have to be derived |

## Test

`BudgetOvershootTest.transactionOfRefundsCommitsAtTheBudget` and `transactionOfRefundsKeepsItsResultUnderVersion3`. `transactionOfRefundsCommitsAlthoughItsEventsDoNotFitInMemory` is expected to fail.
