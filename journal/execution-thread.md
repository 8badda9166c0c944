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

## Checked runs
`./sunlog bench --workload workloads/capacity.yaml --rate-scale X` on 32 cores (AMD EPYC) that ran only the cluster, the relay and the generator.
"Before" is `3ffdde7` and "after" is `63a5edc`. **Twenty commits lie between them, among them [leader affinity](pacing.md), so this does not isolate the thread.**
SOFAJRaft ran at `63a5edc` with `--target jraft`, `leader=sale` and the [earlier search's](peer-baselines.md) `write_delay_ms=2`, `read_delay_ms=1` and `event_loops=4`.

Each of three rounds ran the four rows below in order. SOFAJRaft's rate was bisected over the rounds. The last run of a round was at 600,000 a second
if 400,000 had passed, and at 300,000 otherwise. A run passes with no unknown outcome and a settled write p99 within 25 ms of its own floor:
58 ms for sunlog and 174 for SOFAJRaft. Rates are those after the ramp, and times are in ms.

All 12 runs exited with 0 and were linearizable, with no error or failed operation. **Seven are void**, because the generator's lateness p99 exceeded 2 ms.
A void run can pass, since lateness only adds latency; a void failure does not show that the servers were the limit.
The cores waited for the host for 97, 50, 95, 114, 115 and 166 s during the six pairs of runs.

| Round | System | Operations a second | Write p50 | Write p99 | Hot read p99 | Unknown | Generator, relay lateness p99 | CPU s per million | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Before | 400,000 | 491 | 15,000 | 15,000 | 1,025,418 | 4.38, 3.19 | 57.0 | Failed, void |
| 1 | SOFAJRaft | 160,000 | 156.0 | 163.7 | 9.5 | 0 | 1.03, 0.79 | 72.2 | Passed |
| 1 | After | 400,000 | 38.7 | 46.8 | 11.6 | 0 | 1.57, 1.04 | 45.6 | Passed |
| 1 | After | 600,000 | 788 | 15,000 | 15,000 | 3,327,003 | 5.00, 4.49 | 47.5 | Failed, void |
| 2 | Before | 400,000 | 41.2 | 55.7 | 19.5 | 0 | 1.34, 0.97 | 44.1 | Passed |
| 2 | SOFAJRaft | 240,000 | 158.6 | 176.8 | 23.9 | 0 | 2.003, 1.46 | 55.1 | Failed, void |
| 2 | After | 400,000 | 42.4 | 61.9 | 24.2 | 0 | 2.38, 1.87 | 45.5 | Failed, void |
| 2 | After | 300,000 | 37.0 | 43.8 | 8.6 | 0 | 0.93, 0.79 | 51.4 | Passed |
| 3 | Before | 400,000 | 49.9 | 109.5 | 62.1 | 0 | 2.15, 1.66 | 45.0 | Failed, void |
| 3 | SOFAJRaft | 200,000 | 155.4 | 161.9 | 7.1 | 0 | 0.92, 1.01 | 58.5 | Passed |
| 3 | After | 400,000 | 41.2 | 52.1 | 15.3 | 0 | 2.06, 1.49 | 45.0 | Passed, void |
| 3 | After | 600,000 | 1,173 | 15,000 | 15,000 | 3,283,238 | 6.04, 4.52 | 44.6 | Failed, void |

- At 400,000 a second, two of three runs pass after and one of three before. The median p99 is 52 ms against 110, and the worst is 62 ms against an overload.
  The ranges overlap, and in round 2 the old code was faster. CPU time is unchanged.
- 600,000 a second overloaded the cluster in both runs. It answered about 447,000 a second of the 558,000 that the phase offers on average, with its ramp.
  The unchecked runs at 700,000 and 1,000,000 above were not reproduced.
- SOFAJRaft passed at 200,000 a second, and missed by 2.8 ms at 240,000 in a void run. Each rate ran once, so its limit may be higher.

## On a busy host
Two checked runs at 400,000 a second, of cf204e1 and c5d3ee0, had a settled write p99 of 75.4 and 77.1 ms, with 30 and 153 s of steal time. Both were void.
In the second, the replicas, generator and relay used 19 of the 32 cores, and no protocol thread over 68% of one. 700,000 and 1,000,000 a second overloaded that host.

## When a replica counts as busy

These rules were in the manual until its architecture page was shortened. They describe release 0.1.0.

A replica is busy after 100 ms in which execution took 30% of a core, or execution and protocol together 70%, or after 10 ms in which the protocol thread took 95%.
It stays so until both have been below 0.75 times those limits for 1 s.
