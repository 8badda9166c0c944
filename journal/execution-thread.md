# The execution thread

## Problem
At 400,000 operations a second the leader's protocol thread was 81 to 91% busy, and the sale's write p99 was over 100 ms
([capacity](capacity.md)). Its profile was 37% applying entries, 18% reads, 9% intake and 7% sockets, mostly in cache misses.

## Conditions
The machine's speed changes by up to a factor of 2 with its other tenants: one build of SOFAJRaft used 250 CPU seconds for each
million operations, and minutes later 135. Only runs that alternate can be compared. "Slow" and "fast" below name those two states.

## Design
`Applier` hands one batch at a time to a second thread: first the ready queries, then the committed entries. The protocol thread
publishes the results in a later flush, so no other class sees a state between two batches. Whatever reads the state machine waits for that flush.
State machines need no lock, and the simulator runs the same code with a batch that takes simulated time.

Socket writes stayed on the protocol thread, as they are 7% of it. Queries got no third thread, as they would need a concurrent state machine.

## Each change
Single runs of `capacity.yaml` with unchecked histories, beside builds on other cores.

| Change | Host | Before | After |
|---|---|---|---|
| The thread, at 400,000 a second: write p99 of 5 s windows | Slow | 89 to 387 ms, and one run collapsed | 61 to 94 ms |
| The same: the leader's threads | Slow | Protocol 81 to 87% | Protocol 64%, execution 42% |
| Up to 16 reads with no entry run on the protocol thread: wake-ups a second of a distant execution thread | Fast | 1,800 | 600 |

Primitive maps in `GrantTable`, `ScopeMeter` and `WriteTracker`, and a prefetch of arriving requests, were not measured apart: the
host became fast while they were added. With all changes on the fast host, 700,000 a second had a write p50 of 38 to 40 ms and a p99 of 44
to 57 in each 5 s window, and 1,000,000 had 43 to 48 and 56 to 65. The old code was not measured on the fast host, and those
runs were not checked, so they are not quoted as results.

## What failed
- **Starting the thread at 50,000 operations a second instead of 100,000,** so that the follower which decides the commit uses it too at 400,000.
  In three alternating pairs with 35 to 105 s of steal time each, the median of the 5 s windows' p99 was 79 ms against 76.
- **The JVM's default trap limits** saved about 10% of a distant protocol thread in three pairs. They bring back a recompilation at each branch's first use, and were not kept.
- **A third of the best peer's CPU time** at 40,000 a second. On the fast host the replicas used 61 to 71 s for each million in a steady sale, and SOFAJRaft 110
  in the main job, so the target is about 37. Applying every entry on nine replicas, collection and compilation alone take about half of that. Most of the rest is
  wake-ups, which only longer batches reduce, and those cost the hot region the latency that the other targets ask for.

## Bugs
- The simulator found that a truncation during a batch cleared the `ConflictIndex`, which uses the state machine.
- The planted bug `snapshot-during-batch` first survived. The guess was that sessions hide the replay; in fact its edit changed nothing.
- A backup could capture a part of a batch whose state machine had thrown. `ApplierTest` covers the fix. Both are in the [review](review-of-background-execution.md).
