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

`PeakLoadTest.test_small_heaps_recover_from_a_restart_at_450_000_operations_a_second` is expected to fail. It repeats that command, but has not itself been run.

**Test.** `PrefetchWindowTest` counts the loads on demand among 200,000 commands, a tenth of them for 4,000 cold units:

| Resident units | Before | After |
|---|---|---|
| 500 | 17,855 | 239 |
| 2,000 | 10,060 | 358 |

I had guessed under 200. The rest are units that are resident when the range reaches them, and evicted before their use.

## The trace
The question for a machine of 32 cores, as the collapse needs nine replicas at the peak load: where does a lagging replica's time go? The suspects are loads on demand, evictions of events that later entries need, overdue snapshots, the queue's limit of 128 KiB, the collector, and a state that has outgrown the resident limit.
