# The memory budget

## Problem
Nothing bounded the number of orders. On three replicas of cffc894 with `-Xmx256m`, orders of 1,000 seats ended two
of them with `OutOfMemoryError`, and a restart replays the same entries. The session table's own limits, about
512 MiB, did not fit such a heap either.

## Options
Only the chosen design was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Test the local heap in `apply` | Replicas would disagree |
| Refuse at the gateway, by its heap | Used heap includes garbage, and writes through other gateways still fill the smallest replica |
| A setting | Protects nobody by default |
| A budget as an inventory command | Leaves out the sessions, which belong to the core |
| **A core entry with two budgets, from the smallest reported heap** | Chosen. The core's snapshot stores it and the modelled size is derived, so the inventory's snapshot format stays |

- A write is refused when the size has reached the budget, not when it would pass it. That is one comparison; the
  overshoot is at most 1,000 blocks of 8 KiB.
- A hold counts the longest payment reference, so a purchase or expiry never adds bytes and is never refused.
- Counting 8 bytes for every seat at creation would make an unsold catalogue cost 25 times its heap. Owner blocks
  are counted while they have a taken seat, and are now freed when they have none, so that a restore derives the same size.
- Refunds could leave a page of 8 KiB holding one small order. Pages are now trimmed at 25% of unused capacity, and sparse ones merged.
- Conflict tests ignore the budget. Treating a pending sale as rejected at the budget gives a stale read once a
  pending refund makes room (the planted bug `no-conflict-at-budget`).
- A leader lowers the budget at once, and raises it only when every replica has reported or been silent for 5 minutes.
  Waiting for ever would let one dead machine block the remedy.

## The model against the heap
Used heap after full collections and one snapshot capture: serial collector, with 8-byte references and compact
headers as under ZGC.

| State | Modelled MB | Heap MB | Ratio |
|---|---|---|---|
| 456,000 orders of 1 to 4 seats | 47.8 | 39.7 | 0.83 |
| 5,000 orders of 1,000 seats | 56.9 | 46.6 | 0.82 |
| 500,000 minimal orders | 28.6 | 21.2 | 0.74 |
| 100,000 orders with the longest texts | 56.2 | 55.6 | 0.99 |
| 200,000 holds | 62.6 | 24.2 | 0.39 |
| 30,000 events with a hold and an order | 103.0 | 63.5 | 0.62 |
| 30 events of 4,096 sections | 63.0 | 55.2 | 0.88 |
| 127 of every 128 orders refunded | 0.9 | 0.8 | 0.85 |
| The events and write mix of `surge.yaml` at 25 times its rate: 18.6 million writes, all successful | 732.4 | 508.2 | 0.69 |

The last row was applied to one inventory in memory, not to a cluster. It is 44% of the budget of a 5 GiB heap,
and needs a heap of 2.4 GiB.

## Cost
CPU time of `Inventory.apply` for holds, purchases and releases, as the best of 80 rounds, on a machine with a load
average of 75 on 32 cores: 578, 541 and 520 ns before; 609, 910 and 533 ns after. Four pairs with fewer, longer rounds
gave 594, 887, 593 and 457 against 630, 612, 585 and 879. The noise exceeds the difference.

The real cost is capacity: the inventory gets 19 to 43% of the heap, mostly because a snapshot install holds two
states. Dropping the old state first would nearly double it, but needs a way back from an invalid snapshot.

## On real processes
Three replicas with `-Xmx256m` and 80 million seats took 2,138 orders of 1,000 seats and rejected the rest. A full
replica then installed a snapshot, all three were killed and restarted, and a read, a purchase, a refund and a
forced delete succeeded. After the delete, orders did too.
The same held for 41,881 one-seat orders with the longest texts, from about 21,000 client ids.

## A hold's remaining time
A resend is a log entry, so the state machine refreshes the result at that entry's log time, without a second round trip.
A replica's own log time does not do for reads: one that restarted in an idle cluster reported 59 s with 39.8 s left.
Heartbeat replies now carry the log time, which bounds it from above.
