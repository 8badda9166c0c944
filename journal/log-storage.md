# The log's layout on disk

## Problem
Nine replicas share one disk and each syncs more than a thousand times a second. The aim is a p99
near 1 ms. Recovery must also tell a torn tail, whose blocks persist in any order, from damage.

## Decisions
- **Metadata, truncations and resets are log records.** A separate metadata file needs its own fsync
  and ordering rules, and with two slots a corrupt newest slot looks like a torn write. As records,
  they share the batch's fsync and its damage detection. Nothing is overwritten by a truncation, so
  no stale entry can return. The cost: damage in an old segment also drops the later segments.
- **A trailer after each fsync.** One more 16-byte write, not synced. It proves that the last frame
  was durable. Maintenance syncs it when the log is idle.
- **Zero-filled segments, not recycled ones.** Compaction frees segments in bursts, so recycling
  needs a pool, and readers could hold a recycled file. Not built or measured. Zero-filling doubles
  the log's disk traffic, so try recycling when bandwidth limits. Frame checksums already cover the
  segment number, which makes stale frames invalid.
- **The next segment is filled at twice the log's rate**, so replicas that roll together spread it.
- **Maintenance syncs the feed after each MiB.** The plan was one fsync before each snapshot, but nine
  replicas then flush together.

## Measurements
Nine `Storage` instances in one JVM, each with 8,000 entries a second of 145 bytes and their feed
records, for 9 s: one segment roll at 6.7 s and a 4 MiB snapshot at 8 s. The time is that of one log
batch. A 32-core VM with a virtio disk, at a background load average of 20. Its ext4 has no
journal, so appending would probably cost more elsewhere. Three alternating runs, in ms:

| Variant | p50 | p99 | Maximum |
|---|---|---|---|
| Appending, no preallocation | 1.03, 0.73, 0.76 | 4.60, 2.20, 2.64 | 15, 11, 12 |
| Preallocated, with maintenance (chosen) | 0.56, 0.54, 0.53 | 2.52, 1.92, 1.47 | 14, 10, 10 |
| The same, with zeros written in 4 KiB calls | 0.60, 0.52, 0.54 | 2.60, 2.04, 1.48 | 15, 15, 11 |
| Preallocated, no maintenance | 0.55, 0.51, 0.54 | 2.48, 1.31, 1.31 | 109, 104, 89 |

Without maintenance there were two stalls in each run: 85 to 103 ms at the roll (inline zero-filling)
and 70 to 100 ms at the snapshot (the feed's fsync). Maintenance removes both, and costs up to 0.6 ms
of p99. The guess that large page-cache folios from 64 KiB writes would slow later fsyncs was wrong.
The p99 of 1 ms was not reached under this load.

An earlier series was noisier, with a heap that was not pre-touched: the chosen variant had a p99 of
1.97, 3.86 and 3.51 ms and maxima of 47 to 125 ms; appending had 2.22, 5.19 and 4.36 ms and maxima of
13 to 78 ms. First touches of heap pages are the suspected cause of those maxima; not confirmed.

## What the tests found
- Seed 18,703 of the crash test reported a missing segment falsely. An end-of-segment trailer had
  persisted without its magic number. Recovery deleted the next segment and then crashed while writing
  its own trailer, whose magic number completed the old one. The tail is now repaired first,
  and 150,000 seeds pass.
- Of 15 planted bugs (a removed fsync, trailer, rewrite or damage file), the tests caught 14. The
  idle trailer's fsync then got its own test.
