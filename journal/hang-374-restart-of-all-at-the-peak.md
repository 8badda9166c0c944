# HANG-374: a restart of all replicas at the peak stops writes for over 10 s

**Partly fixed.** **Found by** the [runs on separate machines](four-cores-at-the-limit.md) and an [audit](independent-check-of-0-1-0.md), and listed by a review (all models).

**Symptom.** At 200,000 operations a second, writes stopped for 11 to 13 s, and about 3 million outcomes were unknown. No data was lost. Planned changes at 45,000 a second, 15 s after a cold start, had a p99 of 10 s, against 0.72 s when warm.

**Cause.** The client sent all waiting calls to the cold replicas at once, took their slow reading for an overload, and failed the calls. That load also slowed the protocol thread, from which the replay got only 128 KiB of entries for each iteration. The compilers take over a third of the CPU time.
The first guess, that the gateways admit too much, was wrong.

**Fix.** The client releases an outage's calls in order, at the replicas' pace. A replay takes larger steps, and the background threads have their low priority from the start. [The measurements](restart-under-load.md) have each gain.
Writes now resume after 6 to 8 s. A machine with spare cores has no unknown outcome, and a saturated one had 22,000 to 758,000. The planned changes had a p99 of 0.39 s.

**Left.** The target of 5 s, the backlog without spare cores, and clients other than Java's.

**Tests.** `OutageQueueTest` and `ReplayPacingTest` fail without the fixes.
`PeakLoadTest.test_writes_resume_within_10_s_of_a_restart_of_all_replicas` is no longer expected to fail, and its twin for 5 s is. Both need 32 idle cores. The first [passed there](figures-after-the-speed-changes.md#a-restart-of-all-replicas), and the second has not been run. Their workload on 22 busy cores met the 10 s, but had 25,778 unknown outcomes. The planned changes have no test.

## After the outage fixes

A replica now paces its waiting writes after an outage of over 2 s, which could have made this worse. Three alternating pairs ran `restart-at-peak.yaml` on 32 cores. All six were linearizable, and void: the host kept the cores waiting for 62 to 396 s in each.

| | 575ea1f3 | ede1deb0 |
|---|---|---|
| Write outage, s | 7.6; 12.0; 8.8 | 9.5; 7.5; 9.9 |
| Unknown outcomes | 0; 1,665,339; 131,245 | 226,037; 0; 467,231 |
| CPU s per million operations | 74.8; 86.7; 76.1 | 76.1; 73.8; 76.5 |

The commits do not differ by more than the runs do. But both are clearly worse than the published 6.3 s without an unknown outcome, so that result needs spare cores.

## An attempt: less profiling

The largest part is the profiled code of C1, [without which](restart-under-load.md#tried-and-rejected) writes resumed 2 s earlier. The attempt keeps C2, but drops the counters of branches, casts and arguments' types: `-XX:-C1ProfileBranches -XX:-C1ProfileCheckcasts -XX:TypeProfileLevel=0`.
These are single runs of `restart-at-peak.yaml` with a generator's heap of 10 GiB, on 3eee700d with HANG-706's second fix. All were linearizable, and steal was below 0.5%.

| Cores | Options | Write outage, s | Unknown outcomes | The median is below 100 ms from, s after the kill | CPU s per million operations |
|---|---|---|---|---|---|
| 32 | Unchanged | 4.3 | 0 | 9 | 64.1 |
| 32 | Less profiling | 4.5 | 0 | 10 | 73.3 |
| 18 | Unchanged | 8.9 | 300,005 | Over 25 | 65.1 |
| 18 | Less profiling | 9.0 | 452,296 | Over 25 | 66.8 |

**It gains nothing, and is not in the product.** So those counters are not the cost. Presumably it is the counters of calls and loops, which trigger C2, and C2's own time.

The first row meets the target of 5 s, as did the first restarts of three runs at 450,000 a second on this machine, with about 3.9 to 4.5 s. So the test for 5 s is no longer expected to fail, although a slower host will miss it.
`PeakLoadTest.test_writes_resume_after_a_restart_of_all_replicas_on_18_cores` is, for the unknown outcomes of the third row. Neither test was itself run.
