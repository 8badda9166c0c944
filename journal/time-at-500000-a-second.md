# Where the time goes at 500,000 operations a second

**Problem.** `surge.yaml --rate-scale 12.5` had taken 39 to 58 CPU s for each million operations at 0.1.0, with millions of unknown outcomes, against 23 to 24 at 30b2e9ac. The target is 20, with none.

## Method
Nine replicas, the relay and the generator share one virtual machine. Each thread's running and runnable time was read once a second, and profiles have samples of 2 ms.
A *short* run has only the everyday phase and Tokyo's sale. The cores behave like hardware threads: the same loop took 540 or 900 ns, depending on what else ran. CPU times of different machines or minutes therefore differ by up to a fifth, and options were compared between the replicas of one run where that was possible.

## The table
The load is open loop, so the job takes its scheduled time, and every replica ends with it. What can be shortened is each request, and the CPU time.
Medians of three alternating short runs on an otherwise idle machine of 32 cores, in the settled sale. All six were linearizable with no unknown outcome; steal time was 0.3 to 20%, and four were void.

| Cores of all nine replicas | Bound | 4ffb140a | 37e5050d | What it is |
|---|---|---|---|---|
| Execution | 0.45 for the instructions | 4.07 | 3.14 | 100,000 writes a second, nine times; the holders' conflict tests |
| Client loops | 0.65 | 3.52 | 2.27 | Parsing, queries, encoding, sockets |
| Protocol threads | None for each operation | 2.37 | 2.69 | With the client loops that are lent to them |
| The feed's compression | 0.35 for Zstandard | 1.43 | 1.09 | |
| Young collections | | 0.53 | 0.36 | |
| Snapshots | | 0.53 | 0.38 | One each 3.5 s |
| Log threads | | 0.39 | 0.40 | Nearly all in the kernel |
| The optimizing compiler | | 0.37 | 0.35 | |
| The feed stream to the checker | | 0.32 | 0.29 | |
| **All** | **About 2.5** | **14.2** (13.8 to 14.4) | **11.6** (11.1 to 12.9) | |
| Generator; relay | | 5.2; 1.1 | 4.9; 1.1 | |

The bounds are half of [those at a million](surge.md#roofline), and [the codec's time](feed-compression.md). In a profile, the kernel has 29% of a distant protocol thread, 21% of its client loops and 5% of the execution thread.

| A write to the sale, ms | Limit | Typical | Slowest 1% |
|---|---|---|---|
| 4ffb140a | 33 | 42.5, 44.9, 76.2 | 53.2, 70.1, 282 |
| 37e5050d | 33 | 42.4, 42.4, 46.4 | 51.5, 53.0, 70.4 |

The typical write waits for the network, and for about 9 ms in batches. The slow runs are those with steal time. The times at which each replica reached a state were not traced here.

[The whole workload](figures-after-the-speed-changes.md#500000-a-second) then took **29.2 CPU s per million against 33.4** for 0.1.0, so the target is missed.
On an idle machine, 0.1.0 had no unknown outcome either.

## Serving and shedding
Shedding is not expensive by itself. In runs that shed load, the replicas took 12.1 to 12.2 cores, as in those that did not; the figure rises because it is divided by the *answered* operations.
Only the snapshots grew, from 0.36 to between 0.7 and 1.1 cores, as sessions keep the results of unanswered writes.

Of what 30b2e9ac lacked, at 300,000 a second: grants take 1.4 of 11.8 cores (one run with `regional_leases=false`), and the feed's compression 0.8. Paging and sessions are in [the execution thread's part](apply-prefetching.md), which did not get slower since 30b2e9ac.

## Changes
| Change | Its gain alone |
|---|---|
| [Overlapping the cache misses of writes](apply-prefetching.md) | A third of the execution thread's time; the table has two thirds of that gain |
| [Replicas outside a sale wake less often](peripheral-replicas.md) | 0.16 of a core on each of six |
| The compressor pauses after eight blocks instead of each | 0.84 to 0.64 cores at 300,000 a second, one pair |
| A region's load raises the cost of one more grant | **No measured gain** in CPU time, in one pair. 77% of the log's entries were granted writes, two in each. The controller's simulation has 24 grants instead of 48, and by a model of the batches 29% fewer such entries, with the same share of the catalogs granted |
| One request builder for each batch | 344 instead of 840 bytes allocated for a request, in the same time |
| A batch's results are loaded before their delivery | Not measured apart. That miss was 3% of a busy client loop |

## What failed
| Attempt | Result |
|---|---|
| The JVM's default trap limits; its default inlining; both | About 5% less in execution and the protocol threads. The compiler took 0.25 to 0.95 of a core at the opening instead of 0.17, and that run shed load. With overlapped misses, applying alone is 13 to 18% faster with the default limits, but [they slow the openings](opening-roofline.md#compiler-options) |
| G1 on one replica | Within the noise |
| A soft heap limit that follows the allocation rate | A gateway with a backlog collects without a break in 1.3 GiB (0.35 of a core, against 0.08 with 3 GiB). But making the further pages resident took 0.29 of a core for over 25 s, from the opening on |
| Compressing only when the load has fallen | Not built. It would move a tenth of the CPU time out of the measurement, and not save it |

## Wrong guesses
- That the cost was for each operation. It is mostly for each wake-up.
- That much of the protocol's code was still unoptimized. 96% or more of the Java samples were in optimized code.
- That 22 cores of a machine whose other 10 are overloaded are a quiet machine. Threads waited for as long as they ran, with 3 to 4 cores idle, and runs shed load that an idle machine carried.
- That the main job's fourth leader move was new. Both 0.1.0 and this code leave the first leader for London 6 to 10 s after its election. With `--time-scale 0.15` that is about when the 3 s everyday phase runs, which probably decides whether the move is counted.

## What stands in the way
- **Wake-ups.** 33,000 a second remain. Intervals 1.5 times as long [save 6% for 3 ms](surge.md#what-failed), and the write p99 has 5 ms to spare.
- **Nine copies of the work.** Execution, compression and snapshots are 40% of the time, and each replica does all of them.
- **The everyday phase** takes 10 to 13 cores for 100,000 a second, because no interval is longer than an iteration yet, and the compiler is busy. It adds 3 to 4 s to the figure for each million.
