# HANG-706: on a small heap, a replica that fell behind stayed behind

Found by an independent tester at the peak load (a model), on real processes.

**Symptom.** Nine replicas with heaps of 512 MiB answer 450,000 operations a second, with the resident events at their limit. After one kill of the leader they answered 52,000 to 331,000 until the load ended, with a third of the CPU time idle. After a restart of all it was 35,000 to 154,000, in three of three runs. With heaps of 3 GiB they recovered.

**Cause.** A replica loads the events of the next 65,536 indexes ahead of their use. One that is current has far fewer entries than that. One that lags fills the whole range, whose events do not fit: they are skipped, or evicted before their use, and never requested again. Each is then loaded on demand, one at a time, while execution waits.

**Fix.** `PrefetchWindow` halves the range at each load on demand, down to 1,024 indexes, and examines it again. It grows by one index for 16 applied ones.
The protocol thread also no longer collects input for 1 to 3.5 ms while an entry waits for its load.

The first version examined the range again at every miss. In `ColdWritesTest`, where 180 writes alternate between large events, the repeated prefetches then delayed some beyond their timeout. So a miss counts only in a range of at least 1,024 indexes.

Pinning each prefetched event until its entry is applied would be exact. But the pager would need each load's index, and pins for entries that a new leader replaces. It was not built.

**Result: most of the collapse remains.** The cause above came from reading, and no load was traced. On 32 cores, three alternating pairs of 452303a1 and 1a8e6a1e ran `tools/system-tests/restart-on-small-heaps.yaml`. All were linearizable, and void for latency.

| | Before | After |
|---|---|---|
| Answers a second, 30 to 50 s after the kill, of 450,000 | 76,500; 35,559; 36,235 | 109,648; 135,138; 151,736 |
| Unknown outcomes, in millions of 27.6 | 21.6; 19.5; 18.5 | 17.0; 15.9; 15.8 |

[The second fix](#the-second-fix) ends that collapse.

**Test.** `PrefetchWindowTest` counts the loads on demand among 200,000 commands, a tenth of them for 4,000 cold units:

| Resident units | Before | After |
|---|---|---|
| 500 | 17,855 | 239 |
| 2,000 | 10,060 | 358 |

I had guessed under 200. The rest are units that are resident when the range reaches them, and evicted before their use.

## The trace
The question for a machine of 32 cores, as the collapse needs nine replicas at the peak load: where does a lagging replica's time go? The suspects are loads on demand, evictions of events that later entries need, overdue snapshots, the queue's limit of 128 KiB, the collector, and a state that has outgrown the resident limit.

The build was a9bfa54b with counters, and with a switch for each candidate that could differ between replicas. Every run is `restart-on-small-heaps.yaml`, and was linearizable, with nothing lost.
The previous run's history check ran beside most runs, at the lowest priority. Latencies are void.

### Cause
**The events in use outgrow the resident limit, and the outage starts that.** Holds pile up while requests time out. Each counts for about 410 bytes, and takes about 120: its modelled size has 256 bytes for a payment reference that it lacks.
The events of the catalog and the sale, which are all in use, then displace each other. The lower goodput presumably keeps the holds, as their purchases fail; that step was not traced.

The first run, on four replicas without a switch:

| | Before the kill (two of them) | 22 to 38 s after it |
|---|---|---|
| Holds | 2,900 | 144,000 |
| Events and indexes, MiB, of a limit of 96 | 82 | 148 |
| Resident events, of about 2,200 | All | 540 to 570 |
| Applied indexes a second | 90,000 | 25,000 |
| Loads for commands a second | 0 | 4,100 to 4,900 |
| Loaded MiB a second | 0 | 250 to 330 |
| Evictions a second | 0 | 4,600 to 5,700 |
| Of those, events that a scanned, unapplied entry needs | 0 | 1,200 to 2,100 |
| Of these, by `Probation` | 0 | 300 to 460 |
| Loads on demand a second | 0 | 260 to 290 |
| Time for which execution is suspended | 0 | 46 to 53% |
| `PrefetchWindow`'s range | 65,536 | 1,030 to 1,250 |
| Percent of a core: execution | 35 | 30 to 35 |
| The four threads of loads | 0 | 38 to 47 |
| The snapshots' thread | 3 | 5 to 7 |
| The collector | 7 to 11 | 26 to 46 |

**A second cause is the eviction of events that the next entries need.** A small load takes 0.08 ms, but each suspension takes 1.8 ms, as it passes through three threads. An event that is resident when the range reaches it is neither prefetched nor protected.

These suspects were wrong:
- No snapshot was overdue, nothing spilled, and the feed was never full, in the six traced runs that were searched for it.
- The queue's limit of 128 KiB held entries back for 3 to 6% of the time. A replica without it and without `Probation` was suspended for 51%.
- The collector caused 14 allocation stalls, of 0.4 s in all. Later runs had far more; see below.
- **The title.** With `PrefetchWindow`, these replicas were only 500 to 1,600 indexes behind. The whole cluster admitted fewer writes. Whether `LoadWindow`, `ColdWriteLimit` or the overload's detection refused them was not traced.

### Candidates
- **Holds:** the heap account omits a hold's 256 bytes. The modelled sizes, which decide results, stay.
- **Upcoming:** the scan of entries records each scope's last index, and eviction avoids such events. The *strict* form evicts them only if no other is left; the *mild* form counts them as used.
- **Wide:** the range is at least 8,192 indexes. At 1,024, execution passes its end, as up to 4,096 are queued, and those misses keep it small: about 30 a second, and 15% of the time.
- **Inline:** the executing thread loads a missing event itself. It is only an experiment, as a hung disk would then block that thread.

| Code | Answers a second, 30 to 50 s after the kill, of 450,000 | Unknown, millions | Allocation stalls of all replicas, s | Mean steal, % |
|---|---|---|---|---|
| 44b9d6f4 | 147,383; 151,054; 100,108 | 15.5; 16.3; 17.4 | 6; 9; 27 | 3; 5; 5 |
| **Holds and mild upcoming**, on 52989b1b, alternating with those | **362,125; 300,777; 422,536** | 7.7; 13.5; 5.2 | 24; 65; 14 | 4; 13; 1 |
| Holds | 239,459 | 11.9 | 65 | 12 |
| Strict upcoming | 164,102 | 14.8 | 3 | 2 |
| Holds and strict upcoming | 440,758 | 6.0 | 21 | 3 |
| Holds, strict upcoming and wide | 366,366; 363,076 | 11.3; 8.2 | 46; 29 | 8; 1 |
| Holds and inline | 299,848 | 10.3 | 39 | 4 |
| No switch, heaps of 1 GiB | 449,847 | 4.7 | 11 | 1 |

Under steal, one run of each of the first two rows had unknown outcomes before the kill: 59,372 and 662,229. The two runs with the wide range had 22 and 1,998.

Neither change suffices alone. On the same log, "holds" cut a replica's loads from 4,100 to 137 a second, but the cluster then admits more writes, and the state outgrows the limit again. "Upcoming" cuts the suspension to 4 to 9%, and leaves the loads.

**The strict form fails twice.** With the wide range, the events of the range can exceed the limit. Each eviction then passes all events three times, and takes one that is prefetched again. One replica spent 79% of its time so, and applied 138 indexes a second; a replica in Tokyo reached 45% in a run with "holds".
It also raised a sale's latency in `ColdWritesTest.writesThroughAllReplicasDelayNeitherASaleNorTheLeader` to 2.16 s, against a limit of 2, probably by evicting the sale's event before the large ones. The mild form passes that test.

## The second fix
It is "holds and mild upcoming": `Summary.getHeapBytes` and `UpcomingScopes`. One eviction now passes at most 1,024 upcoming events, so a large heap cannot repeat the strict form's long searches.
If all events are marked as used, the first is still evicted, upcoming or not. That costs one load in each round of the clock, and keeps a sale's event.

Runs of `restart-on-small-heaps.yaml` on 32 cores, with 3eee700d as *before*. All were linearizable, and no replica ran out of memory.

| Machine | Code | Answers a second, 30 to 50 s after the kill | Unknown, millions | Longest write gap, s | Allocation stalls, s | Most MiB after a major collection |
|---|---|---|---|---|---|---|
| Idle | Before | 110,345 | 15.6 | 5.4 | 0.5 | 424 |
| Idle | **After** | **449,847** | 3.2 | 5.6 | 1.9 | 442 |
| Idle, confined to 24 cores | Before | 67,338 | 17.2 | 6.6 | 2.4 | 402 |
| Idle, confined to 24 cores | **After** | **378,874** | 9.4 | 7.5 | 44 | 494 |
| Other clusters on about 10 cores | Before | 80,333 | 18.3 | 8.2 | 4 | 388 |
| The same, and at times a history's check on 5 more | After | 185,232; 145,662 | 20.4; 20.2 | 22; 27 | 43; 68 | 460; 490 |

On the shared machine, 450,000 was too much already before the kill: *after* answered 195,000 and 249,000 there, and *before* 411,000. The other load differed between those runs, so they compare badly. The pair on 24 cores was run to check that, and both answered the whole load before the kill.

`long-sale-on-small-heaps.yaml` continues the same load to 166 s, with a second restart of all and a kill of the leader. Its one run, on the idle machine, had 72.6 million operations, 34 s of allocation stalls, and at most 462 MiB after a major collection. No replica ran out of memory.

| Seconds | 16 to 46: a restart | To 66 | To 96: a restart | To 116 | To 146: the leader's kill | To 166 |
|---|---|---|---|---|---|---|
| Answers a second, of 450,000 | 411,709 | 449,847 | 252,197 | 348,868 | 247,015 | 279,107 |

**What is left.** The later phases do not recover. By then the sale has presumably sold more than the 2 million seats that such a heap keeps; that was not traced. No order of evictions helps once all events in use exceed the limit, as in [HANG-373](hang-373-cold-writes-delay-a-sale.md). Loading parts of an event would, and was not built.

**Cost.** The collector has less room, as the stalls show. The hints take 128 KiB once a state is paged.
An independent tester (a model) saw one `OutOfMemoryError` after the fix, on starved cores and a heap of 256 MiB, while 485,000 holds were purchased. It did not repeat. About 100 MB were live in the repeats, and the builds before and after both stalled. Whether the fix contributed is unknown.

**Tests.** `UpcomingScopesTest`, `PrefetchWindowTest.pagerLearnsTheLastIndexOfEachScopeInTheRangeAlsoIfItIsResident`, and `HoldHeapTest`, in which 60,000 holds that retain 6.1 MB count for 9.5 MB instead of 24.9. `HeapAccountTest` passed with six seeds.
`PeakLoadTest.test_small_heaps_recover_from_a_restart_at_450_000_operations_a_second` is no longer expected to fail, and `test_small_heaps_keep_up_with_a_sale_that_outgrows_them` is. They repeat the commands above, but were not themselves run.
