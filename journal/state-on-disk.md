# State on disk

## Problem
Every order was on the heap, which was budgeted twice. A 16 GiB machine refused sales after 52 million seats.
At 240 million seats a replica needed a heap of 11 GB, and 24 s to restart.

## The two stores
`tools/prototypes/StateStoreComparison.java` (commit "Prototype two stores for cold events") stores 31,000 events of the generator's sizes, with 45 bytes for each order.
It measures the stores alone, without parsing. RocksDB 11.8.1 has LZ4 and no write-ahead log. Three alternating runs, with a cold page cache, on three cores of a busy shared VM:

| | Ranges of a file | RocksDB, a key for each page | RocksDB, a key for each order |
|---|---|---|---|
| Filling, CPU s | 1.3; 1.4; 1.3 | 9.2; 9.6; 9.6 | 54; 56; 55 |
| Size, MB | 2,062 | 1,609 | 2,025 |
| Opening, ms | 1 | 19 to 25 | 21 |
| An event of 2,000 seats, median ms | 0.14; 0.10; 0.15 | 0.27; 0.45; 0.72 | 0.74; 0.87; 0.80 |
| One of 60,000, median ms | 1.6; 1.3; 2.2 | 2.9; 6.6; 3.4 | 15; 17; 15 |
| The same, p99 | 4.5; 7.3; 28 | 3.8; 21; 7.7 | 19; 26; 21 |
| One order, median ms | 0.64; 1.05; 1.47 (its whole event) | 0.06; 0.10; 0.10 | 0.05; 0.14; 0.06 |
| Changing one order, CPU µs | 7.3; 7.4; 9.4 | 31; 34; 34 | 3.8; 4.9; 3.9 |

The file's last row omits compaction, which at most doubles it. The p99 mostly measures the other users of the disk.

RocksDB wins where one order is read alone, and is a fifth smaller. But nearly every command needs the event's seat map, which derives from all its orders,
so the unit of loading is the event, and there the file is twice as fast. The rest decided it:

- The simulator runs storage on an in-memory disk, with crashes inside any operation. RocksDB's files and threads would be outside it.
- Transfers, backups and the released formats are one byte stream. With paging they stay so, and a migration rewrites no event.
- A second store needs its own commit point, in step with the snapshot of the sessions.

Not built: a stored seat map with orders paged one page at a time. It would cut a large event's load from milliseconds to a tenth of that,
but a command could then miss at any lookup, and the misses could not be predicted from its bytes.

## Decisions
| Subject | Chosen | Rejected, by reasoning |
|---|---|---|
| Finding an event | A packed catalog at the snapshot's end, 32 entries to a page. Offsets are prefix sums | An object for each event: about 300 bytes each, and every snapshot would visit them all |
| Locations after a compaction | The inventory switches to the new snapshot when it is saved | Handles that storage forwards: a load that races with a save needs a chain of old manifests |
| Evicting a changed event | It keeps only its changed parts | Waiting for a snapshot: one entry can change 1,024 old events, and snapshots fall between entries |
| A miss | Every call still works, by blocking. The replica asks first, and loads on another thread | An exception: the sessions change before `apply` runs. Offline replay and a recovery's takeover use the blocking path |
| Holds | Their deadlines stay in memory, and a start reads the hold pages | Pinning events with holds: the budget would then refuse sales because of how many events are on sale |
| Repair | A whole event, named by its id, length and checksum | A block: replicas' files differ. Rewriting it in place would also change bytes that an older snapshot in transfer still has |
| No peer has that version | Stop, and rebuild at the next start, but only if an entry waits and a peer is ahead | Always: damage that all replicas share would discard every snapshot |
| Budget | The old modelled size against a quarter of the volume; the heap limits one event plus the indexes | A second size model. Stored bytes are 0.43 of the modelled ones in the generator's state, and at most about as many |

## On real processes
Three replicas in one region, with heaps of 2 GiB, shared three cores with the generator, at a load average of 50 to 110 on 32 cores.
`docs/inventory-cost.md` has the restarts, cold reads, backup, restore and recovery. The main job ran once on each state, not three times, at 10,000 operations a second for 30 s.
Both runs were linearizable, and void as latency measurements.

| | 120,000 seats | 240 million, with 100 requests a second on old events |
|---|---|---|
| Settled write p50; p99, ms | 4.6; 13.3 | 9.1; 69 |
| Worst second's p99, ms | 27 | 598 |
| CPU s per million operations | 194.5 | 220.5, or 13% more |
| CPU s, with the setup and warm-up | 73 | 100 |

| Target | Result |
|---|---|
| Write p99 within 2 ms, CPU time within 10% | Missed. Without a round trip, the commit is faster than the load, so a write to a large old event stalls execution |
| An old order in 10 ms at p99 | Missed: 38 ms. A process that only loads took 3.5 to 5 ms at the median and 6 to 11 ms at p99 for 60,000 seats, once warm |
| A restart in 4 s | Missed: about 6 s at every size. At 240 million seats the inventory takes 76 ms of it, and a million sessions 1.6 s. With 100 sessions and 1.2 million seats it took 3.3 s |

A large load is 4 ms of CPU time: hashing buyers, setting owners and sorting the buyer index. Nothing in its profile exceeds 6%, so the next step is not to derive them:
an order by id needs only its page. The old events of the measurement are chosen by seat, so half of them are large.

The state of 2 billion seats is 70 GB modelled, above the budget of the 252 GiB volume, although it stores 20 GB. That cluster rejected sales, and was
measured with closings of old events and records. The model counts 8 bytes for each seat's owner, and 40 for each order, that are never stored.

## Wrong guesses
- A start was meant to read no event. Its 64 KiB buffer read past the sessions into the first events, so damage there discarded the whole snapshot. A failed read is now repeated block by block.
- The repair waited 500 ms after any request, also a successful one. In a simulated run the peers saved their next snapshots in that time, and the replica had to be rebuilt. Only a failed round waits now.
- Saving a snapshot cleared the request for one. With eight bits flipped under a running replica, every answer was right and the slowest took 107 ms, but the repairs that followed a capture stayed in memory, and a restart fetched them again. The request now outlasts an earlier capture.
- A snapshot that is installed need not replace the state, if the replica has applied more meanwhile. The old rule then deleted the files from which the state was paged. `PagedInstallTest` covers it.
- Merging every file under 1/512 of the state into each new snapshot would copy 34 MB on average at 35 GB. Small files now merge as a binary counter carries.
