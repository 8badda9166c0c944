# An independent test of the edge's guards, the seat streams, and what shops copy

A tester (a model) who wrote none of it read the fixes of SECURITY-340, 341, 343 and 344, HANG-415, WRONG-325, 326, 328 to 332 and 414, and ran real processes on four cores of a busy machine.

## Finds
[WRONG-485](wrong-485-warehouse-remedy-skips-a-page.md), [WRONG-486](wrong-486-checkout-keeps-a-refunded-ticket.md), [OTHER-487](other-487-drain-drops-paused-requests.md) and [HANG-455](hang-455-gateway-opens-all-streams-at-once.md). The second and third came from those fixes. The tester fixed all four, and nobody has tested those changes independently.

## What held
| Run | Result |
|---|---|
| `/readyz` without a token, on new and kept connections, beside eight that flood the OpenAPI document | All 200, within 64 ms |
| Reads of a token within its rate, just after a restart | About as fast as those of an unlimited one |
| A pool of 64 connections with a limited token's seat maps and another token's sales | 545 of 545 sales, within 117 ms |
| A Java client at 25 times its token's rate | About the rate was `ok`, the rest `overloaded`; as many orders as `ok`s; normal at once afterwards |
| Seven resuming watchers at three replicas and a gateway without `security`, for 75 s, partly under kills and pauses. 5,096 writes with 297 channel moves and 179 deletions, on events of 50 to over 130,000 seats | All 5,971 maps and ends equalled the writer's model, and a snapshot followed each move. Under faults, three gateway watchers got a new event's snapshot without `end`, which the manual permits after a gateway's reconnection |
| Both checkouts with no, a partial and a whole transfer, across a recovery and a restore | No wrong refund. After any restore, a wholly transferred order is `missing` |
| Eleven manifests through 0.1.0 and this code | Both refuse six, and load three alike. Two valid ones are now refused: blocks of 6 and 4 without an aisle, and row lengths under `Seat(s)`. With `--total-seats` they load as before |
| A search of the manual, examples and tools for an option before a subcommand | None |

## Verdicts
- **WRONG-329's replaced reproduction is as strict.** It changes one line, to follow the guide's new row, and keeps the assertion. It fails on 0.1.0 and passes now.
- **`removalOfATokenEndsItsSeatStream` is as strict.** Its fake node answers the one further read, and no assertion changed.
- **[Two kinds of manifest](manifest-ambiguity.md) have the text of valid files.** `Razem,,25` is also a standing area, and seats 2, 4, 6 are also an even side. `SeatManifestTest` now shows that `--total-seats` refuses the first, and that a column `step` separates the second. `--seat-step 1` does not, which the manual now says.

## Leads
- A burst of streams at a gateway without TLS was not measured. The manual's commands were searched, but not run.
- A gateway has one connection to a replica for each watched event, which counts against a small heap's connection limit.
- A client that half-closes a paused connection loses its unread requests, by reading.
- Refusals are charged too: far above its rate, a token got 12 seat maps in 8 s.
- The seat map page, WRONG-331 and WRONG-332 were not run in a browser or a terminal.
