# A recovery moves the uncertain tail instead of discarding it

## Problem

The best survivor's log ends with entries whose commit it never learned. Its files are the same in two runs (`UncommittedTailTest.survivorsDiskIsTheSameWhetherItsLastSaleIsAcknowledgedOrRejected`):

- A: the entries were acknowledged. Discarding them loses sales ([LOSS-26](loss-26-stop-does-not-save-commit-index.md), [LOSS-40](loss-40-own-election-discards-sale.md)).
- B: a later leader acknowledged other orders at those indexes. Keeping them in place gives those orders' ids to others, and a feed consumer notices nothing ([WRONG-2](wrong-2-recovery-commits-deposed-tail.md)).

## Options

`models/tail.pml` checks the first, second and last.

| Option | Result |
|---|---|
| Keep the tail in place | Violates `indexNamesOneWrite` after 2,732 states |
| Discard it | Violates `survivingWriteIsKept` after 29 states |
| Keep it in place, with the term in ids and cursors | Breaks the released checkouts, and does not protect the released feed client; see [recovery-random-range.md](recovery-random-range.md) |
| Skip indexes at every election | Two leaders never share an index. But the feed promises an entry for every index, and every `index + 1` in replication would change |
| Move it, and accept the old id if the buyer matches | A box office uses one buyer for all orders, so run B still refunds the wrong one |
| Execute it again at the new indexes (chosen) | No violation in 938,019 states (3 replicas, 3 terms, 3 entries) and 520,176 (4 replicas) |

WRONG-2's entry had rejected the last option, because purchases and refunds in the tail name ids in the tail. One offset fixes that: entry `I` moves to `I + offset`, and `StateMachine.moveCommand` adds the same offset to the ids inside it.

## Details that matter

- The sessions see the former indexes, and expire only after the last moved entry. Otherwise every moved write would be `session_expired`, or a resend in the tail would run twice.
- The log keeps the tail until the snapshot is durable. The old code truncated it first, which would now lose it in a crash.
- The log's cache evicted applied entries, and the applied index is in the new range before the snapshot is durable. That crashed the winner in 22 of 800 seeds; `RecoveryTailTest.tailThatExceedsTheLogCacheIsMoved` covers it.
- Entries that held only for a term or a start, such as grants, become no-ops, so that the offset is constant.
- Only the winner executes moved entries. An ordinary write pays one subtraction, and a batch one comparison.

The plan was to delete the proofs of which entries are certain. They stay, as `CertainPrefix`: without them, the loss of three disks of nine would change the ids of the last round trip's sales, which it does not today. An error in them towards "uncertain" now costs an id instead of a sale.

With commit witnesses, elections can also stay blocked with only `f` flagged disks, if no log reaches a reported commit. `recover` is allowed then, and its voters flag themselves, because the takeover's safety rests on more than `f` flagged replicas.

## What no design can end

- **The id of an uncertain sale changes.** While an id is its index, `o<I>` must name the tail's order in run A, and must not in run B. The safe answer is `order_not_found`. The `recovery` entry gives the offset, and the example checkouts find the order by its payment.
- **A kept sale may have been rejected,** or never answered, in run B. Its seat stays sold until the shop refunds it. No seat is sold twice within the recovered log.
- A deposed leader can also have appended a request that names an id of its successor. That takes effect only if the tail has a hold or order of the same buyer and event at exactly that index.

All three need more than `f` lost disks.

## Tests

`MovedTailTest`, `RecoveryTailTest`, `UncommittedTailTest`. In every simulated recovery, `MovedTailMonitor` requires that the winner applies its whole log.

On three real processes, 100 ms apart and killed under load, `recovery_keeps_uncertain_sales.py` kept all 301 acknowledged sales; 28 of them had moved.
The Java and JavaScript checkouts of 30b2e9ac each found a moved order, and refunded the orders of three sibling recoveries, with higher and lower indexes. That release's `ChangeFeed` got `entries_lost` in each case, and crossed the moved entries when it had read none of them.
