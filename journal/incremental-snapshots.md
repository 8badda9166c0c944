# Snapshots that write only what changed

## Problem
A snapshot wrote the whole state, and its interval was at least its size. At 240 million seats that is 4.2 GB each time, and up to 6 GB of log to replay at a restart.

## Options
Only the last was built; the others were rejected on paper.

| Option | Decision |
|---|---|
| A base and a chain of deltas | Rejected. It still rewrites everything periodically, and each state machine needs a second format |
| One part for each event | Rejected. One refund would rewrite 1 MB of a 60,000-seat event, and 170 MB of the largest |
| Parts named by key and version | Rejected. A wrong version, or another replica's different layout, would silently restore old data |
| Parts compared by object identity | Chosen. The inventory's copy-on-write pages are immutable objects already, and the API gains one default method |

After a restore the objects are new. Storage captures the restored state, writes it to a checksum, and shares its parts only if that equals the checksum of what it read.

A shared file lives for months, so a rewrite no longer heals it. Each snapshot therefore verifies 16 MiB of the old files.
One checksum for a whole file would have to be verified before a transfer, for seconds, on the queue that feeds followers; checksums for each block are verified as they are sent.

The interval no longer grows with the state, so the log that is kept had to: otherwise a replica that was down for a minute would fetch gigabytes.
A start deletes every snapshot but the newest. Before, a corrupt older one that a follower kept requesting stopped the replica after each start.

## Measurements
20 million seats sold and a full session table, 9 replicas, 40,000 operations a second, one run each, on a machine whose other cores were overloaded.

| Version | Written by a snapshot | Tokyo's sale writes, settled p99 | Worst second of Tokyo's write p99 | Restart | Rebuild |
|---|---|---|---|---|---|
| Sessions as one part, 85 s | 83 to 85 of 445 MB | 47 ms | 89 ms, at the leader's first snapshot | 12.1 s | 21.8 s |
| Sessions in pages of 64, 51 s | 3.2 to 3.8 MB | 56 ms | 84 ms, around the first snapshots | 10.1 and 10.3 s | Not repeated |

Both runs were void as latency measurements: the generator's p99 lateness was 2.01 and 2.85 ms. The builds differ in other changes too, and neither has a control with an empty state.
A replica with an empty directory took 4 s from the restart command to its first log line; restoring the snapshot alone took 4.3 s, and 23 s at 240 million seats.

Wrong guess: that the inventory would be most of a snapshot's writes. The session table, then one part, was 81 of 83 MB.

A restore of those 445 MB takes 3 to 5 s of user time on a cold JVM, nearly half of it for the million sessions, and as much again in page faults.
Indexing the events in parallel was tried once, on overloaded cores: 8.4 s against 7.6 s. That shows no gain, so it was dropped.
A second attempt did gain; `restart-time.md` has it. With it, 240 million seats restart in 24 s instead of 31 s. Their rebuild is unchanged, at 97 s from the transfer's start.

## The pause of a capture
Timing each capture with 20 million seats sold showed a pause of the protocol thread every 25 s. It visited each changed event
and page of sessions, of about 2,000 and 470 that the load uses.

| Part | Change | Before, 8 captures (ms) | After, 9 captures (ms) |
|---|---|---|---|
| Inventory | The snapshot's thread collects an event's parts, unless a write to that event comes first and does it | 6.6 to 18.7 | 0.1 to 0.4 |
| Sessions | A page is copied at its first change after a capture, not at the capture | 1.9 to 4.6 | 0.4 to 0.8 |

Rejected on paper: collecting the least recently changed events continuously. It needs no lock, but copies a page for nearly every write to the catalog.

Before the change, two valid runs on a busy machine had a settled sale write p99 of 46.1 and 46.7 ms, and up to 75 ms in the second of the leader's snapshot.
After it, that second does not stand out (54 to 56 ms, among 44 to 62), but both runs were void, at 52.9 and 50.3 ms.

Wrong guess: that the first snapshots caused the spike 20 s into each run. It stayed at 20 s when they moved, and ended with a change to the load generator's statistics.
