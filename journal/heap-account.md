# One account of the state's heap

## Problem
Memory was limited by requests that nothing waited for. An eviction or a snapshot was asked for, sizes were encoded lengths, and loads were counted by their number.
Valid writes therefore ended every replica, and the log repeated that at each start: CRASH-350, 351 and 354. HANG-370 was the opposite: a query had no room of its own.

## The account
`HeapAccount` counts heap bytes. L is the resident limit, 48 MiB of a heap of 256 MiB.

| Use | Bound | What waits |
|---|---|---|
| Resident events and indexes | L, less whatever the other rows take beyond L, but L/4 at least | Nothing; the owner evicts |
| An entry's load | It evicts first | The entry |
| A prefetch | L/4, and no event above that | It is skipped |
| Queries' events, pinned until the answer | L/4, or one query | Later queries, in order |
| Unsaved parts of evicted events | L/4, and then they spill | The next command or load, also within an entry |
| Slots of evicted, changed events | L/4, plus those of 128 KiB of entries | The next entries, for a snapshot |
| Captures that are being written | They count by their unsaved parts | Nothing; fewer events stay resident |

The sum is 2 L plus one event, because the last event is never evicted. Sessions keep their own share of the heap.

## Options
| Subject | Chosen | Rejected |
|---|---|---|
| Too many unsaved parts | Spill them | Waiting for a snapshot: one entry can change 128 events, and a snapshot falls between entries. Keeping them encoded: that gains 8 times on sparse bitmaps, and nothing on dense ones or orders |
| What spills | Only the unsaved parts | The whole event: one order would write 30 MB, and the next snapshot could share none of it |
| The file | Blocks of 512 bytes, reused | Appending: 4,096 queued writes that each reload a dense bitmap of 1.5 MB would write 6 GB before a snapshot. Compaction needs to know which files each capture has |
| A spill and the captures | The slot gets a new image of the same version | Changing parts in place: an image resolves lazily, so an earlier capture could pick up a part that has been freed |
| Who writes it | The loading thread, as one more unit to load | The evicting thread, which may be the protocol's. As a unit, it reuses the suspension, and an offline tool simply blocks |
| Tables of parts | Weak keys | Clearing them when a snapshot is saved: that misses the sessions' pages, and the pages that a resident event replaces |

The options were weighed by reasoning, and only the chosen ones were built. A corrupt spill stops the replica, which then replays its log.

## Measurements
`HeapAccountTest` walks the objects that each simulated replica retains, with a limit of 12 MiB, while it executes, replays and catches up. Over six seeds and 702 walks:

| | MiB |
|---|---|
| The largest account | 26.7 |
| The largest retained heap | 22.9 |
| The inventory's objects beyond the account, at most | 0.2 |
| The whole replica's, with its log and its pending answers | 4.8 |

The inventory alone, in CPU time of one thread, on a machine at a load average of 100. Each figure is the best of four rounds, from three pairs of processes:

| | 0.1.0 | Now |
|---|---|---|
| A hold or release among 2,000 seats, ns | 377; 348; 287 | 360; 304; 282 |
| Among 1,000,000 seats, ns | 393; 362; 254 | 381; 300; 262 |
| The same with every other write a transaction, ns | 808; 782; 781 | 797; 730; 638 |
| A load, an order and an eviction, with 100 orders, µs | 81; 63; 68 | 94; 90; 64 |
| With 30,000 orders, µs | 2,930; 1,780; 2,296 | 2,940; 2,436; 1,940 |

No difference exceeds the noise. A small event's load may be up to a quarter slower.

On real processes, two callers sent batches of scattered orders, holds, blocks and channels, with resends, to events of up to 10,000,000 seats. Six more read them. Both runs preceded the limit of hang-373-cold-writes-delay-a-sale.md, and shared five busy cores.

| Heap | Replicas | Minutes | Writes | Faults | Replicas that ended |
|---|---|---|---|---|---|
| 256 MiB | 3 | 20 | 37,599 | 5 kills, 5 rebuilds, 5 backups | None |
| 5 GiB | 1 | 11 | 122,114 | 6 kills, 5 backups | None |

At 256 MiB the replicas were often not ready, one backup found none that was, and a sale beside that load had a p99 of 6.5 s, with the faults. The main job was not measured again.

## Wrong guesses
- A capture was first counted when its thread began to write it. With that thread hung, the walk found 8 MiB outside the account. It now counts by an upper estimate from the start.
- The simulator first spilled at every scripted eviction. A spill makes a snapshot due, which removed the premise of a test of repairs.

## Outside the account
- The slots of an offline backup, which saves no snapshot: about 1 KiB for each event that its log changes.
- The order index's last 524,288 entries keep the ids of deleted events. Ids are now interned, so a load adds no copy.
- The log after the snapshot, which a start reads whole.
