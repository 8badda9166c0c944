# The final check at scale

## Questions

1. Do 50,000 new seeds of the repaired campaign, and 10,000 of `rollbacks`, break no safety invariant after the last changes of the elections? Which exceed the 10 s?
2. Do the promises hold in a record of 40,000 operations a second or more, on small heaps, before and after the last fixes?
3. Does the goodput return after a restart of all at 450,000 operations a second (HANG-706), and under an overload (HANG-378)?
4. Do 30,000 TLS clients of gRPC and of gateways have a write answered within 10 s of a region's loss?
5. Is there no election in 30 minutes beside busy loops?

The first takes over ten core-hours, and the others need 20 cores or more at once, so they share one machine of 32 cores. The campaign pauses during the load tests.

[The audit](final-audit.md) answers the second and the fourth, and the entries of [HANG-706](hang-706-lagging-replica-stays-behind.md) and [HANG-378](hang-378-watchers-delay-the-sale.md) the third.

## The campaign

The load tests held the machine for most of the time, and the code changed, so **no commit got the 50,000 seeds.**

| Commit | `standard` | `rollbacks` | `outages` | Failures |
|---|---|---|---|---|
| 3eee700d | 10,000 | 7,500 | 5,000 | `LIVENESS` in 1, 1 and 19. The first is [HANG-602](hang-602-leader-applies-late.md)'s remainder; the others were not read |
| a408132e | 3,000 | 1,000 | 2,500 | 9 wrong refusals of a client id, for which [OTHER-402's fix](other-402-an-expired-id-runs-later.md) was reverted; only the first was read. [LOSS-930](loss-930-heartbeats-from-before-the-start.md), [HANG-925](hang-925-stale-handoff-delays-an-election.md), [OTHER-920](other-920-eviction-before-a-disk-loss-is-known.md), and 12 other `LIVENESS` |
| 778f47f1 | 5,000 | 3,000 | | None |
| f7af9848, the last code | 10,000 | 10,000 | 2,500 | `LIVENESS` in 1 (seed 810003018, not traced), 0 and 10. No safety invariant is broken |

The first 2,500 seeds of `outages` had 12 failures of `LIVENESS` on the first commit and 10 on the last, which is no measurable gain. They count as HANG-603, but were not traced, and have no scripts of their own.

## Thirty minutes beside busy threads

`follow-the-sun.yaml --time-scale 3.25 --rate-scale 0.25` at a408132e shared 12 cores with 12 threads of the campaign at the same priority. That is a quarter of the earlier run's rate, to spare the machine's memory.
**It had no election in its 1,820 s**, and four leader moves: one for the everyday load and one for each sale. All 17,649,185 operations were linearizable, and none was unknown.
There was one election in the set-up, within the 20 s in which another test had exhausted the machine's memory.

## The main job against 0.1.0

`follow-the-sun.yaml --time-scale 0.15`, alternately on a machine of 32 cores that ran nothing else. All runs are valid and linearizable, with three leader moves and no unknown outcome.

| Seed | Commit | Settled write p99, ms | With the opening | Mean of all | CPU s per million |
|---|---|---|---|---|---|
| 9101 | 1b393998 | 39.5, 25.3, 82.2 | 161, 237, 101 | 60.2 | 136 |
| | 46715042 | 38.9, 25.5, 82.4 | 162, 238, 101 | 60.7 | 136 |
| 9102 | 1b393998 | 38.6, 25.3, 81.9 | 161, 239, 101 | 60.2 | 135 |
| | 46715042 | 38.1, 25.3, 82.3 | 160, 235, 100 | 60.8 | 127 |
| 9103 | 1b393998 | 38.9, 25.6, 81.9 | 160, 237, 101 | 60.2 | 138 |
| | 46715042 | 38.7, 25.3, 81.9 | 160, 237, 101 | 60.6 | 133 |

The fixes cost the p99 and the CPU time nothing measurable, and the mean with the openings 0.5 ms.

## Failover against 0.1.0

[The earlier method](failover-against-0-1-0.md), with the seeds 9201 to 9203. All six runs are linearizable, with no unknown or lost write. The last is void: its host kept the cores waiting for 1,262 s, against at most 61. Write outages are in ms.

| Sale | Fault | 1b393998 | 778f47f1 |
|---|---|---|---|
| Tokyo | Leader killed | 506, 483, 556 | 515, 486, 477 |
| | Leader paused | 702, 891, 721 | 735, 705, 721 |
| | Its neighbour paused | 47, 149, 160 | 155, 151, 154 |
| | Its region killed | 509, 510, 521 | **526, 596, 788** |
| Frankfurt | Leader killed | 348, 342, 372 | 362, 366, 956 |
| | Leader paused | 595, 600, 731 | 638, 603, 1,038 |
| | Its neighbour paused | 24, 24, 26 | 23, 24, 81 |
| | Its region killed | 385, 388, 401 | 384, 381, 434 |
| Virginia | Leader killed | 402, 404, 412 | 411, 440, 1,126 |
| | Leader paused | 645, 644, 648 | 634, 631, 1,151 |
| | Its neighbour paused | 77, 76, 81 | 78, 75, 102 |
| | Its region killed | 399, 424, 413 | 405, 419, 573 |
| | Mean of the twelve | 387, 411, 420 | 406, 406, 633 |
| | CPU s per million | 63, 65, 64 | 61, 58, 55 |

The valid runs' means are within 0.1.0's range. The loss of Tokyo is slower in both, by 5 to 87 ms, for no known reason.

## The testers' scripts from 0.1.0

All 91 ran at 3eee700d, and 83 passed. 29 that the later changes touch ran again at 59626849, and passed.

| Of the other eight | Why |
|---|---|
| HANG-376 | It is open |
| OTHER-386 | Prometheus was not installed. It passed in the second run |
| LOSS-302, both of WRONG-321, one of OTHER-388 and one of CRASH-353 | Their set-up needs the behaviour that the fix removed |
| One of WRONG-329 | Its consumer follows 0.1.0's guide, and ignores `next_lost_index` |

`distribution/check tarball`, `demo` and `clone` passed at f8981453. The planted bugs were only checked to apply, and were not run.
