# An opening at 200,000 operations a second

**Problem.** The first 10 s of an announced opening should have a p99 within 8 ms of the floor. One percent of them is 100 ms, so one stall of 15 ms in each second, or a slow first tenth of a second, uses it all.

## Roofline

Tokyo's opening in `stampede.yaml`: 50,000 writes and 150,000 reads a second, 84% of them at two gateways. The unit costs are from [the first roofline](roofline.md); the measured figures are from 32 idle AMD EPYC cores.

| Cores | Lower bound | Measured |
|---|---|---|
| Applying, on each replica: 50,000 x 2.2 µs | 0.11 | 0.20 to 0.25; 0.45 with Frankfurt's 2 million seats and its queries |
| Parsing and answering, on each home gateway: 84,000 x 0.9 µs | 0.08 | 0.4 to 0.75 |
| The leader's messages: about 5,000 a second x 35 µs | 0.18 | 0.45 to 0.6 |
| The busiest replica | 0.4 | 1.8 to 2.4; 2.5 to 3.0 in Frankfurt |

| Latency above the floor, ms | Lower bound | Measured |
|---|---|---|
| Median write: one fsync, the messages and the relay; 1 more for the clients of the leader's neighbour | 2.2 | 3.5 to 4 |
| p99 of a second without a stall | | 7 to 8 |

No thread is saturated, and neither the disk nor the network limits it. The CPU profile is flat: no frame has 3% of a replica. Sessions are the largest subject, at about 15% with their collection and snapshots.

## Each change

Three runs each. The p99 of Tokyo's writes in ms, against a floor of 33. All histories were linearizable, with no unknown outcome.

| Variant | First second | All 10 s | Reads, all 10 s |
|---|---|---|---|
| [Shared summary reads](shared-summary-reads.md) alone | 66, 76, 65 (void) | 49, 54, 59 (void) | 44, 44, 53 (void) |
| With the next two changes, and three generator loops instead of two | 62, 68, 73 | 45, 47, 48 | 42, 42, 43 |

These were not measured apart:

- **The protocol thread gives up execution and its borrowed loops after 10 ms at 95%,** instead of after an interval of 100 ms. The guess was that the first second's tail came from that interval. It barely changed, so the guess was mostly wrong.
- **The session index grows by pages,** and rehashes at most 32,768 ids. It had doubled at 65,536, 131,072 and 262,144 ids, all within the first opening. Later seconds with a p99 above 50 ms fell from 4 of 18 to 1 of 27.

**The target of 41 ms is missed by 4 to 7 ms.** In the first two seconds, each busy replica's optimizing compiler takes 20 to 30% of a core, and the writes' tail is longer than the reads'. The cause within those seconds is untraced.
The next attempts would be a trace of each stage in the first 300 ms, method profiles from a training run (JEP 515), and sessions in pages of bytes.

## Tracing the tail

A probe counted the slow operations of each 100 ms, and logged every step of a replica's thread that took over 3 ms. `stampede.yaml` with its second phase cut to 3 s, on 32 idle cores, three runs of each variant. Cells are the write p99 of the first 10 s, in ms.

| Variant | Tokyo (floor 33) | Frankfurt (21) |
|---|---|---|
| Default | 46.7, 44.1, 45.8 | 76, 51, 52 |
| `PerMethodTrapLimit=1` | 47.9, 54.0, 46.6 | 47, 51, 46 |
| Execution always on its own thread | 43.7, 43.9, 49.2 (host steal) | 42, 55, 44 |
| That, and no load interval below 250,000 a second | 45.2, 43.9, 44.2 | 52, 41, 68 (host steal) |

The last variant lowers the median by 0.4 ms and not the p99. The guess had been the compiler in general. The probe showed three separate causes, in all twelve runs:

| When | Cause | Change |
|---|---|---|
| 3.5 to 5 s after Tokyo's opening | The process's first snapshot links its code on the execution thread, for 8 to 18 ms | The start-up training takes snapshots |
| Frankfurt's first 200 ms, in which 99% were slow | A client shares the reads of a summary only once it knows its size. Until the first answer it sent about 500 reads of 50 kB | Equal reads are 2 ms apart until the first answer |
| The first 100 ms of both | A replica leaves its single thread only after that has saturated, and then runs the other threads' code for the first time | A replica of the sale's region leaves it 2 s before an announced opening |

One run after these changes had 47 ms in Tokyo and 35 in Frankfurt, whose first second fell from 72 to 98 ms to 42. Another had 78 and 45, with single seconds near 100 ms.
So the first cause was only a part: the execution thread still stalled for 20 ms at a snapshot, without using CPU time. A lock profile showed the rest.
After each save, the snapshot's thread looked up every resident event in the new catalog under the store's monitor, and took that again before a waiting command could.
The lookups now precede the lock. With 2,000 events on three replicas, the waits of over 1 ms at a first snapshot fell from 46, 20 and 8 ms in all to 2, 5 and 2.

What remains is spread out: a young collection of 0.2 to 0.3 s every 1.5 to 3 s on each busy gateway, which allocates 300 to 500 MB a second with no site above 6%, and fsyncs of 3 to 15 ms on the one disk that nine replicas share.

After all of these changes, four alternating runs on an idle machine with 32 Intel cores, all valid and linearizable. The table above is from AMD cores, so the two compare only roughly.

| Write p99; read p99, in ms | Tokyo (target 41) | Frankfurt (29) |
|---|---|---|
| Default | 38.8; 37.3 | 28.2; 27.3 |
| | 45.9; 43.4 | 31.9; 30.7 |
| `-Xms3500m`, for fewer collections | 46.0; 43.3 | 37.6; 36.8 |
| | 41.1; 39.2 | 30.2; 28.7 |

**One default run meets both targets, and the other misses them by 5 and 3 ms.** The larger heap shows no gain. The slower runs' seconds were not traced.

## Compiler options

`PerMethodTrapLimit=0` keeps unused branches, but also disables the intrinsics, and makes each capturing lambda a native call (2.5% of the busy threads).
`-XX:-C1ProfileBranches` with the default limits should keep most of those branches too, with the intrinsics.

| Measure | Present options | Without branch profiles |
|---|---|---|
| `ApplyBenchmark SURGE 8 1 170`, µs for a write, two runs | 3.2, 3.3 | 2.7, 3.0 |
| Protocol threads in the last 15 s of the main job at `--time-scale 0.15`, % of a core | 239, 256, 280 | 226, 228, 231 |
| The optimizing compilers over that whole run, % of a core | 124, 128, 144 | 159, 160, 162 |
| The opening's first second, p99 in ms | 62, 68, 73 | 67, 87, 89 |
| Its 10 s | 45, 47, 48 | 48, 54, 61 |

It saves 5 to 10% once compiled, but compiles a quarter longer and slows the opening. Rejected.

## The commit position

Its file was written up to once a millisecond, to keep a recovery's uncertain tail short. That tail now [keeps its ids](ids-survive-a-recovery.md), so the interval is 10 ms.
In the same runs the `disk-commit` threads fell from 17 to 19% of a core to 4%, which is 4% of the main job's CPU time.

The main job then takes about 93 CPU s for each million operations in its last sale, against a target of 70. The protocol threads have 60% of it, and their cost is [for each batch](design-rate-cpu.md).
