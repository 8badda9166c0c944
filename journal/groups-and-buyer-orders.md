# Groups, and a buyer's orders

## Groups

A write counts the buyer's seats in each event of the group. There are no counters, so expiry, refund, transfer and undo have nothing to keep consistent. The cost is that a group has at most 200 events, and that all of them must fit in memory for a write.

On a loaded machine a write takes 17 µs of CPU time in a group of 20 events, and 76 µs in one of 200. A transaction of 100 writes in the latter takes 13 ms.

## A buyer's orders

`OrderIndex` is an append-only list of buyer hashes and events. Runs of 524,288 entries are stored and repaired like events, under ids that start with `~`. The index selects the events, and the events supply the orders. A page covers at most 100 events, so it can be short or empty.

Rejected:

- A Bloom filter for each event, or a scan: a query's cost grows with the number of events.
- Hash shards that are updated in place: each snapshot rewrites most of them.

Orders from before the upgrade are indexed by `IndexOrders` commands, which the leader proposes. Indexing when a snapshot is opened was rejected, because replicas' snapshots would differ. Indexing in one command would stall all writes.

**Wrong guess.** The first format stored the unfinished run before the events, with an event id in each entry. It was 40% of a test's snapshot. It now follows the events, with a dictionary for each chunk and 41-bit hashes.

**Limits.** An entry takes about 8 bytes, is never removed, and is not counted in the disk budget. With 540,000 entries a query reads under 500 KB. Years of data have not been measured.
