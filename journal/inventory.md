# Inventory: storage, snapshots and the conflict test

## Problem
The protocol thread runs `apply`, `executeQuery`, `hasConflict` and `captureSnapshot`, so none may take long, on events of a million seats and with 20 million seats sold.

## Storage and snapshots
The first plan was copy-on-write seat arrays. They are not needed: seats, the buyer index and the deadlines all follow from the holds and orders.
A snapshot therefore holds only those, and the derived structures are plain mutable arrays that a restore rebuilds.
Ids are log indexes, so records arrive sorted and pack into pages of 128 with no object per order. After a capture, the first write to a page copies that page only.
One object per order in hash maps was not built; it was estimated at over 200 bytes an order.

Best available keeps, for each block of 1,024 seats, an upper bound on the longest free run. A failed search lowers it and a freed seat resets it.

One run of a throw-away loop (AMD EPYC, shared machine at load 21, Java 25, serial collector), with 1,004 events and 1.75 million orders of distinct buyers on 3.75 million seats:

| Measurement | Result |
|---|---|
| Heap | 148 MB: 85 bytes an order, including 32 MB of seat owners |
| One-step order, with encoding | 0.94 µs |
| Hold and release, together | 1.1 µs |
| Failing best available, a million seats with every fourth one free | 1.0 µs; the first search, which sets the bounds in cold code, took 10 ms |
| Read of a seat; of 100 seats; summary of 60 sections | 0.15; 0.33; 2.2 µs |
| `hasConflict`, best available against a seat or range | 75 ns; 62 KB allocated in 10 million calls, warm-up included |
| `captureSnapshot`, five calls | 11 (cold), 0.9, 0.26, 0.22, 0.20 ms |
| Snapshot size; write; restore | 57 MB; 0.21 s; 0.88 s |

Capture is linear in the number of events and pages. It was not measured at the limit of 100,000 events.

## The conflict test
The first contract let `hasConflict` use only facts that no command can change, so that a read could test each pending entry once. A section's seats looked like such a fact, but are not:
with `delete`, `create` (another layout) and a best-available hold pending, the hold is judged on the old layout, the read waits only for the `create`, and misses the hold.

The alternatives were to never reuse an event id (unbounded memory), to let best available conflict with every read of its event (most of the precision lost), or to test the remaining entries again after a conflicting one is applied. We took the last.
It also allows a sharper rule: a command conflicts only if it could be the first to change what the query reads. Holds on taken seats, best available in a sold-out range, and commands on unknown holds then conflict with nothing.
The effect of that precision on read latency has not been measured by itself.
