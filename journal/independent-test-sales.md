# Independent test of transactions, groups, presales, streams and schedules

An independent tester (a model) derived a second model of the inventory from `docs/inventory.md`, in Python. It replays the feed, and compares every result, every read at its `index`
and at the last index acknowledged before it, every resend, and the map after each event of the seat stream. The replicas shared two cores of a loaded machine, so times are indicative.

## Findings

No loss and no wrong answer. Three valid requests missed the target of 50 ms for the stall of other writes.

| Request | Before | After | Change |
| --- | --- | --- | --- |
| 100 writes in a group of 200 events, by a buyer with 9,800 holds and orders | 123–179 ms of CPU time | 13–48 ms, with the 800 that now fit | A group's limit is at most 1,000, not 10,000 |
| One write by a buyer who had 12 million seats before the events joined | 40–70 ms | 1 ms | The count stops at the limit |
| One search for 2 adjacent seats among 10 million, of which every other is free | 92–109 ms | 9–18 ms; 30–36 ms with rows of 2 | The search skips a word of short runs at once |
| The first write in a group of 100 events with 1 million orders, after a restart | Other writes waited 333 ms | Open: HANG-190 | |

- A cache of the last buyer's count was rejected, because 100 different buyers defeat it. A budget of counted reservations would be one more rule that a client cannot predict.
- The search had looked cheap because a failure lowers the blocks' bounds. Each `SetChannel` resets them.
- HANG-190 grows with the group, up to the working set's budget. The order index names a buyer's events and the expiry schedule has all holds, so a write could load only the events in which its buyer has seats.

The other large transactions took at most 17 ms (100 purchases, transfers, check-ins or extensions of 1,000 scattered seats, undone), or 20–44 ms (blocks in 100 events of 10 million seats).
These costs can add up in one transaction, so 50 ms is not a proven bound.

## One intent for all grants of a holder

The review of grants asked for at most one grant over a transaction's scopes. The deviation is safe:

1. A holder has one pending set, which gets every part of a registered command, whatever its grant. A read under any of its grants is tested against that set.
2. The leader uses an intent only while its grant is open. The holder drops it only once it has applied that number, a later one, or the grant's end. So a transaction that the log has is applied or pending there.
3. If the grant ends first, the leader treats the batch as unregistered, and sends it through the holder again. `TransactionGrantTest.intentOfARevokedGrantDoesNotCoverTheHoldersOtherGrant` is new for that.
4. Equal boot and streams ids exclude a holder that has lost the set. Another holder's active grant is revoked first, and an inactive one answers only after its activation, which follows the transaction.

A transaction locks the stripes of all its writes until it has committed or been undone. Groups have no conflict test of their own: no test relies on a write's success, and `GetGroup` and `ListBuyerOrders` wait for all pending writes.

`GrantMonitor` still fails the campaign if another holder is bypassed. `ReadMonitor` exempts only a buyer's pages that end early. `PagedInventoryTest` subtracts only the new index.
`ScheduledSaleTest.leaderIsInTheRegionBeforeTheOpening` checks at 200 ms, which agrees with the documented lead of 0.6 s, less the handoff's way.

## Runs

| Run | Result |
| --- | --- |
| Nine replicas: 21,194 writes and 65,884 reads, of which 15,040 were regional and 5,108 quorum reads; restarts of the leader and of holders, a pause and a partition | No difference |
| Three replicas with a heap of 256 MiB and events that exceed it: 3,376 writes, 5,513 reads | No difference |
| Two recoveries under load, which moved 29 entries | Transactions, transfers and appends kept their ids, and could be purchased, checked in and continued |
| Season, tour, transfer, check-in, presale and stream races, 30 each, on nine replicas through two leader kills | All right, with 79 retries |
| 30b2e9ac's Java client and `SeatCache`, 12 cases on three transports | Exact, or stopped with an error. Over HTTP it stops at every new operation, also `update_event` and `create_group` |
| The TypeScript client, 7,626 transactions while its first replica paused for 8 s | Each once; feed and seat stream exact; slowest 1.06 s |
| 20,000 events with one `opens_at`, and 100 updates racing it | Each opened once or was postponed. The last opened 5.9 s late, and other writes took up to 533 ms instead of 88 |
| 64 requests with bad or unusual fields; 17 reads and 8 writes with the roles `read` and `feed` | Each refusal names its field. `read` sees no buyer or code |
| 1,000 new seeds each of `transactions` and `presales`; Jazzer on `inventory`, 743,286 inputs | No failure |
| The planted bugs `transaction-*`, `transfer-ignores-group`, `append-accepts-older-index`, `sale-opens-by-leader-clock` | Each fails its own test, which passes without it |

All but Jazzer and the timings marked "After" ran before the changes above.

**Wrong guess.** The first paged run reported 406 differences. The Python model lacked the documented limit on a transaction's searches.

Not checked: the main job with 5% baskets, reads with leases, the parallel reads of gRPC streams (reviewed only), mapped sections in the Python model, and an upgrade during the backfill.
