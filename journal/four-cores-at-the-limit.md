# Replicas of 4 and 8 cores at their limit

The machines are those of [the main job's table](where-the-time-goes.md#set-up), which also has the questions. Their tunnels take about one of a busy replica's cores, and *steal* of 25 to 65% hit some machine in most runs.
**Counts of unknown outcomes therefore vary by a factor of 2 and more between equal runs, and nearly all runs are void as latency measurements.** The threads' CPU times repeat within a few percent.
Histories were checked only where a row says so. *Before* is 13f822d0 and *after* a2e208a0; the single changes were measured on a commit between them that has [sessions in pages](sessions-in-pages.md).

## Faults during `stampede.yaml`
A power loss ends the processes without closing their connections, and drops unsynced writes. The watermarks were deleted before each restart, as by a reboot. Each row is one run of 15,121,024 operations.
**All five histories were linearizable, with no lost or repeated write**, allowing for 10 to 39 ms of clock offset.

| Fault | Commit | Unknown | Longest write gaps of the home regions, s |
|---|---|---|---|
| None | After | 0 | |
| The leader's region is lost for 8 s in each sale: Tokyo's and Virginia's power, Frankfurt's network | Before | 944,138 | 2.5, 1.7, 0.9 |
| The same, 7 to 11 s earlier in each sale | After | 70,556 | 1.4, 1.4, 0.9 |
| All nine lose power twice, and restart 1 s later | Before | 3,917,692 | Up to 9.4 |
| The same | After | 3,078,893 | Up to 8.9 |

So four cores **nearly hold the loss of a region**. After the changes, all unknown outcomes were in the first 3 s without Tokyo, when Seoul's one replica became leader and gateway of 168,000 requests a second.
Seoul had 45 to 60% steal in the earlier run, so the two rows do not show the changes' gain. An unchecked run with all changes, which cut each of the three regions off for 12 to 14 s, had 4,789 unknown outcomes.

They **keep the data through a power loss of all replicas, but not the service**. A leader commits after 5.6 to 8.9 s. By then over a million requests wait, the compilers take more than one of the four cores, and the gateways shed load until 12 to 17 s after the fault.

Without a fault, the openings' write p99 was 77, 195 and 438 ms, far from the target of 8 ms above the floor.

## What limits the rate
| Replicas | Workload, operations a second | Unknown | Limit |
|---|---|---|---|
| 4 cores | `surge.yaml` with sales of 15 s, 240,000; four runs | 0 | |
| | `surge.yaml`, 300,000; after, linearizable | 0.2%, beside a gateway with 35% steal | |
| | Sales of 15 s, 400,000; three runs | 0, 0 and 3.5% | The home gateways' cores |
| | `surge.yaml`, 400,000; after, linearizable | 12%, nearly all in Frankfurt | The same |
| | `surge.yaml`, 500,000; before | 30% | The same |
| | `stampede.yaml`, 500,000; before | 9% | The same |
| 8 cores | `stampede.yaml`, 500,000. The openings' write p99 was 77, 103 and 814 ms | 0 | |
| | Sales of 15 s, 700,000; linearizable. Settled write p99 194 and 59 ms in the first two | 1.1%, all in Virginia | |
| | Sales of 15 s, 840,000 | 16% | The execution thread, beside gateways with 40 to 50% steal |
| | Sales of 15 s, 1,000,000 | 24% | The execution thread, and the generator |

There is no relay here, and the system still collapses at a million a second. So the relay does not explain the collapse on one machine.

- **On 4 cores the machine is the limit, and no single thread.** At 400,000 a second, a trace showed writes waiting up to 930 ms for the leader's window, and 100 to 150 ms to be applied; the network took 40 to 50 and the fsync 2. The window was closed by unapplied commands. The execution thread ran for 0.35 to 0.4 of the time, and waited for a core for about as long.
- **On 8 cores it is the execution thread.** At a million a second it ran for 0.7 to 0.87 of the time on the home gateways, and was runnable for another 0.1 to 0.15. That is about 4 µs for each of 200,000 writes.
- **The generator is the next limit.** It needs 7 µs for an operation, which is 5 to 6 of its 8 cores at that rate. With a backlog, its young collections took 9 and 12 s in two runs at 400,000, and it then sent almost nothing.

## Changes
### Thread priorities
On up to 4 cores, client loops and the feed's tail get a nice value that is 5 higher, and the optimizing compiler, collector, snapshots and compression one that is 7 higher. That had applied only to some of them, on 1 or 2 cores.
Admitted writes then finish before more requests are read. Three alternating pairs of `surge.yaml` with sales of 15 s at 400,000 a second:

| | Equal client loops | Lowered |
|---|---|---|
| Unknown, thousands | 726, 958, 198 | 0, 0, 640 |
| Leader moves; 3 are needed | 6, 6, 5 | 4, 5, 4 |

Both sides had the lower background threads. The worst run had 48% steal on two gateways, and the three without the change 15 to 25% in Tokyo, so steal confounds these too.

| Also tried | Result |
|---|---|
| Only the background threads, on `stampede.yaml` at 400,000; one pair | 539,000 unknown against 870,000, at equal CPU time |
| The protocol, execution and log threads at nice -10, above the tunnels too; two runs | The execution thread's wait fell from about 0.3 to 0.15. Still 181,000 and 1,621,000 unknown, and it needs a privilege. Rejected |
| The chosen values, set by a script; two runs | 0 unknown; 2,033,000, when the generator's collector stalled |

### Resent copies in the leader's queue
After a leader change with a backlog, the gateways resent their overdue batches to a queue that still held them. The copies filled it, and each 2 MiB then caused an eviction that sorts the whole queue.
Those evictions took 42% of the leader's protocol thread in two profiles. In one, its peers measured a response delay of 1.2 s, and it handed off. The queue now ignores a copy of a batch that it holds. With all changes, evictions were at most 3% of a profile.

### Prefetching in a replay
A restarted leader applied about 1,500 entries a second for 3 s, with 92,000 waiting. The prefetch had marked all entries as done after its first 256 loads. Each other event then stopped the replay for several iterations of the protocol thread.
The prefetch now continues as loads complete.

### Each change after a restart
All nine replicas are killed 5 s into Tokyo's opening, and restart 1 s later. Unknown outcomes of 6.1 million, in thousands, in two alternating rounds:

| None | Prefetch | Copies | Priorities | All three |
|---|---|---|---|---|
| 2,190; 1,206 | 1,547; 461 | 1,397; 1,825 | 1,217; 1,520 | 1,392; 518 |

The prefetch helped in both rounds. **The other two show no gain here beyond the noise**; the copies' change rests on the profiles.

### The generator's heap
Its collections now start at 60% of the touched heap, since one stalled cycle had begun with that heap 90% full. None of the next six runs at 400,000 stalled, but runs at a million still did. The gain is not established.

## Wrong guesses
- That one saturated thread limits 4 cores. None ran for more than two thirds of the time.
- That the collector and snapshots were the cause. Halving them saved 12% of the CPU time, and the collapses at 400,000 remained.
- That the slow replay after a restart was the cold compiler's. It was mostly the skipped prefetch.

## What stands in the way
| Goal | Obstacle | Measurement | Next step |
|---|---|---|---|
| A million a second | One thread applies all writes | About 4 µs each, against a bound of [1.5 to 2.5](apply.md). The profile is flat: the inventory has 55%, sessions 28%, and no leaf frame over 5.4% | Apply different events in parallel |
| One hot event beyond 500,000 | Its queries share that thread | 0.79 of a core in Frankfurt's opening on 8 cores; queries were 20% of it on 4 | Immutable versions of an event for readers |
| Service through a restart of all replicas | Cold code meets a backlog that a gateway admits without a leader, up to a million requests. Execution gets 4,096 entries for each iteration of the protocol thread | With iterations of 1 s, a leader applied 4,096 entries a second | Admit less while the replica replays; start with compiled code |
| 70 CPU s per million in the main job | The cost is for each batch | [112 s](where-the-time-goes.md#after-the-changes), of which about 5% could be removed | Longer batch intervals, which cost latency |
