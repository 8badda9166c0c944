# The archive trusts neither names nor clocks

## Problem

LOSS-304 to 309 had one cause. The writer believed that a listed or once written name was an intact object, that a cluster id was a history, and that two wall clocks could be subtracted.
So it reported health while nothing could be restored, and pruned what a restore needed. Only the chosen options were built; the others were rejected by reasoning.

## A store that has lost the last segment

| Option | Why not |
|---|---|
| Exit | An embedded writer has no supervisor |
| Wait until the objects return | After a deletion they never do, and the feed expires |
| Start a new archive at segment 1 | Copying the lost objects back would collide with it |
| Cut the lost ranges out of the header | They could not be restored after they were copied back |
| **Continue from what the store has** | Chosen |

An empty store gets the next number and a new base. One with an earlier segment gets the later entries again, so a brief unmount leaves no hole.
Either case starts a new generation, which fails the running stream, base and pruning. Entries that are fetched again fill fewer segments, so empty ones are added up to any surviving base's number.

## Noticing damage

Reading a whole archive is 2.6 million requests for 30 days. Reading only the last base every hour is 45 GB a day at 240 million seats.
So names are checked often and contents slowly: each check lists what the last index needs, and two cursors read 1 MiB each. A cursor stays at a damaged object, so the metric stays 1 until a repair or a pruning.
The two steps that could make damage permanent, sharing a chunk and deleting a base, read everything that they rely on.

## The history

The log id does not help: a repeated restore uses the same configuration. The skipped index ranges expose a sibling, but cannot tell a restore from a recovery whose entry has expired, or a cluster that was formed again.
The epoch's ancestors tell all of these. They are consulted only if the stream does not start with the archive's last entry, since an equal entry is the better proof.

## The age of a base

| Option | Why not |
|---|---|
| The later of the writer's and the source's clock, against the earlier of both | An embedded writer, or one on its source's host, has one clock |
| Also the leader's wall times | An idle cluster has none |
| Also log time | An idle cluster would never prune |
| **The sum of the writers' monotonic running times** | Chosen. It can only be too small, which keeps more |

## The seeded test

`ArchiveSimulationTest` runs the real writer step by step on a scripted cluster and a store in memory, with 150 events for each seed. After each pruning it compares the restorable indexes with those before.
It has no threads, so races between the two threads of the writer, other than at the end of a base, are outside it.
With the fixes taken out in two groups, it failed in 12 and 6 of 12 seeds.

## Wrong guesses

- `head` was first written only once in 1,024 segments. The script with a lifecycle rule then expired it.
- The search by time first looked only for clocks that jump ahead. Its tests showed that a slow leader's entries were restored too early, and that a clock which was fast during a backlog gave a wrong index.
- A writer that pauses just before its head can put that over its successor's, and then fill pruned numbers. After 30 s without an upload it now lists the segments instead of trusting the head.
