# Figures of 0.1.0

[The previous series](figures-of-the-grown-system.md) left the peer, the other topologies, four mixes and the large state unmeasured, and the last changes came after it. This entry records every run of the release's series, void and worse ones too. [Performance](../docs/performance.md) has the summary.

The machine is that of the previous series: a virtual machine with 32 AMD EPYC cores and 128 GiB that runs nothing else, and is shared by the replicas, the relay and the load generator. Each section ran on one such machine, and sections did not share one unless they say so.
Settings are the defaults, and the topology is `paired.yaml`, unless stated. **Every history was linearizable, and no run had an unknown outcome unless its row says so.**
Latencies are in ms, and triples are Tokyo, Frankfurt and Virginia. *Steal* is the share of the machine's CPU time that its host withheld. A run is *void* if the generator's or the relay's p99 lateness exceeds 2 ms. *CPU* is the replicas' seconds for each million operations.
Commands are the arguments of `./sunlog bench --out DIR`, run through `tools/compare.py`, which now records the steal time. SOFAJRaft always has `--target jraft --set leader=best --set read_only_option=ReadOnlySafe`.

## Four mixes that nobody had tuned to
The benchmark could only sell uniform sections, so its events gained a `layout`. Each workload sells in Frankfurt, whose floor is 21. One run each of 14f638e3, with `--warm-up 10` and at most 0.4% steal.

| Workload | Load | Validity | Settled write p50, p99 | Whole write p99 | Settled read p99 | CPU |
|---|---|---|---|---|---|---|
| `write-heavy.yaml` | 130,000 a second, 80% writes, 37 events | Void: generator 8.3 ms late | 25.1, 34.7 | 174 | 31.3 | 125 |
| `general-admission.yaml` | 130,000 a second on one section of 1.3 million seats | Valid | 23.8, 66.9 | 110 | 46.8 | 103 |
| `mapped-stadium.yaml` | 130,000 a second on 3 events of 91,300 mapped seats; 32% of the writes rejected | Valid | 23.2, 29.3 | 42.0 | 28.3 | 98.5 |
| `mass-expiry.yaml` | 60,000 a second, and 161,000 holds a second for 3 s | Void: generator 5.2 ms late | 23.8, 29.7 before the holds | 666 during them, 40.6 during their expiry | 29.1 | 144 |

The write p99 of each second:

    write-heavy        77 43 191 276 65 60 31 34 33 44 31 43 37 36 32 30 36 30 33 33 36 31 33 31 33
    general-admission  139 30 29 29 54 44 29 49 27 29 33 29 30 34 28 29 31 30 34 32 28 28 41 32 74
    mapped-stadium     39 28 30 31 80 37 28 28 29 36 35 28 26 29 26 30 28 27 28 31 27 27 29 26 27
    mass-expiry        43 57 30 31 28 27 29 27 28 27 28 32 264 371 799 618 29 30 27 31 28 28 33 27 29 49 39 38 42 40 38

The expected losers were the search of one huge section and the search of a tier across a fragmented map. Neither shows. The worst gap is the plain write rate: a step to 161,000 writes a second queued.
That run does not separate the replicas from the generator, which then had too few threads for writes. The expiry itself adds 10 to 20 ms to the p99, and had not ended 6 s later, when the run did.

## Bursts and oscillation against 30b2e9ac
This machine lost much time to its host. `--workload workloads/bursts.yaml --time-scale 0.7`, with the seeds 9100 to 9102, in this order:

| Commit | Validity, steal | Settled write p99 | Whole-phase write p99 | Mean of all | Worst second | Moves | CPU |
|---|---|---|---|---|---|---|---|
| 30b2e9ac | Valid, 2.0% | 41.2, 34.2, 177 | 250, 274, 193 | 86.1 | 281 | 3 | 104 |
| cd526fe6 | Valid, 2.1% | 51.6, 36.8, 84.2 | 167, 276, 108 | 67.1 | 315 | 3 | 146 |
| 30b2e9ac | Valid, 0.8% | 48.2, 32.3, 137 | 260, 274, 183 | 86.5 | 281 | 3 | 110 |
| cd526fe6 | Valid, 3.1% | 49.2, 33.5, 119 | 165, 252, 192 | 68.0 | 303 | 3 | 147 |
| 30b2e9ac | Void, 8.4% | 50.9, 42.1, 167 | 262, 372, 190 | 91.0 | 381 | 4 | 123 |
| cd526fe6 | Void, 8.1% | 60.6, 35.2, 103 | 187, 323, 118 | 72.3 | 360 | 3 | 163 |

The controller does not regress: it settles in at most 1.1 s against 5.2, and the mean falls by 21%. **The CPU time rises by a third**, and Tokyo's settled p99 is higher in every pair.

`oscillation.yaml` with `repeat: 10`, one valid run each:

| Commit | Steal | Moves, the last at | Mean of all | Mean write after the last move, by phase | CPU |
|---|---|---|---|---|---|
| 30b2e9ac | 2.3% | 9, 52 s | 134 | 87 and 216 | 107 |
| cd526fe6 | 8.7% | 4, 18 s | 69.3 | 193 and 80 | 173 |

## Two sales against SOFAJRaft
`--workload workloads/two-sales.yaml --time-scale 0.3`, on the same machine and with the same seeds. Both systems kept their leader in Virginia. Pairs are Tokyo and Frankfurt, and all figures are settled.

| System | Validity, steal | Write p99 | Median read | Mean of all | Worst second | CPU |
|---|---|---|---|---|---|---|
| SOFAJRaft | Valid, 10% | 259, 202 | 249, 192 | 220 | 283 | 210 |
| cd526fe6 | Valid, 9.0% | 165, 110 | 35.8, 23.9 | 62.3 | 215 | 232 |
| SOFAJRaft | Void, 12% | 261, 204 | 249, 192 | 221 | 287 | 225 |
| cd526fe6 | Void, 18% | 199, 142 | 42.1, 30.1 | 70.5 | 245 | 232 |
| SOFAJRaft | Void, 12% | 265, 209 | 250, 193 | 222 | 287 | 216 |
| cd526fe6 | Valid, 9.1% | 165, 109 | 35.7, 23.9 | 62.2 | 250 | 237 |

The best leader gives SOFAJRaft 259 ms where a leader in Tokyo had given it 386, so the earlier comparison flattered sunlog. The target of 160 is missed by 5 ms, as it was by 4 without steal.

## Other topologies against SOFAJRaft
`--workload workloads/follow-the-sun.yaml --topology topologies/T.yaml --time-scale 0.085`, with the seeds 9200 to 9202, alternating. Only 5 s of each sale are settled.

| Topology | System | Validity, steal | Settled write p99 | Whole-phase write p99 | Mean of all | Worst second | Moves | CPU |
|---|---|---|---|---|---|---|---|---|
| `spread` | SOFAJRaft | Valid, 0.4% | 120, 152, 99.2 | 146, 1,005, 275 | 161 | 1,475 | 3 | 283 |
| | 27247623 | Valid, 2.5% | 77.2, 99.6, 72.4 | 128, 242, 102 | 92.0 | 338 | 3 | 160 |
| | SOFAJRaft | Valid, 3.1% | 122, 154, 100 | 126, 1,059, 260 | 160 | 1,466 | 3 | 293 |
| | 27247623 | Valid, 0.1% | 78.0, 100, 73.9 | 114, 246, 103 | 89.9 | 334 | 3 | 156 |
| | SOFAJRaft | Valid, 3.5% | 112, 159, 102 | 123, 1,010, 341 | 163 | 1,466 | 3 | 269 |
| | 27247623 | Valid, 0.4% | 77.2, 100, 71.4 | 114, 244, 102 | 89.8 | 334 | 3 | 152 |
| `triples` | SOFAJRaft | Valid, 5.1% | 155, 115, 107 | 162, 894, 279 | 158 | 1,188 | 3 | 265 |
| | 27247623 | Valid, 3.0% | 9.5, 110, 8.8 | 172, 239, 10.7 | 53.8 | 254 | 2 | 175 |
| | SOFAJRaft | Void, 13% | 178, 110, 132 | 357, 1,044, 307 | 170 | 1,294 | 3 | 236 |
| | 27247623 | Valid, 3.6% | 9.5, 109, 8.7 | 165, 253, 8.6 | 55.0 | 268 | 3 | 174 |
| | SOFAJRaft | Valid, 2.3% | 161, 126, 150 | 165, 513, 352 | 168 | 1,245 | 3 | 246 |
| | 27247623 | Valid, 0.2% | 7.5, 104, 8.6 | 162, 237, 8.1 | 53.4 | 256 | 2 | 158 |

The floors are 70, 93 and 66 on `spread`, and 2, 93 and 2 on `triples`, where Frankfurt has no small quorum nearby and is led from Virginia. The medians are within 5 ms of them; the p99 is 6 to 16 ms above.
SOFAJRaft had more steal time in five of the six pairs.

## 240 million seats
`tools/large_state.py --out DIR --seats 240000000 --old-rate 400 -- --workload workloads/one-sale.yaml --warm-up 10` alternated with `--seats 120000` and no old requests (6cf507e8; all valid, under 1% steal).
There were nine replicas with heaps of 2 GiB. Their snapshots are hard links, so they share the page cache, which was dropped before the run.

| State | Settled write p50, p99 | Settled read p99 | CPU |
|---|---|---|---|
| Empty | 35.2, 39.6 | 38.1 | 141 |
| 240 million | 35.9, 45.0 | 43.8 | 273 |
| Empty | 34.9, 39.4 | 37.6 | 138 |
| 240 million | 35.6, 43.9 | 43.9 | 275 |

Both targets are missed: the p99 rises by 5 ms against 2, and **the CPU time doubles** against 10%. The difference is 13 ms for each old request over all replicas. Half of those requests go to events of 60,000 seats, whose load takes 4 ms, and a fifth are writes, which all nine replicas load.
That arithmetic explains about 5 ms of the 13; the rest was not profiled. The size of the state and the old requests were not separated.

After the first large run, 300 reads of old orders by id took 36.4 ms at the median and 39.8 at p99, of which 33 are the read's quorum round. **A replica that was then killed took 17.9 s from its restart to `/readyz`**, with a cold page cache, against the target of 4 s until it votes.
The earlier 2.2 to 2.8 s were until it voted, with no log to replay. This one had to replay writes to old events; the time until it voted was not recorded.

## Overload
`tools/overload.sh DIR` on the same machine, once (6cf507e8; it sets `leases=true`). It is void as a latency measurement, because the generator was 3.6 ms late.

| Phase | Offered a second | Answered | Unknown outcomes |
|---|---|---|---|
| Warm-up | 120,000 | 119,785 | 12,324 |
| Steps | 110,000; 140,000; 170,000 | 109,076; 107,813; 124,880 | 7,893; 258,064; 362,737 |
| Before | 30,000 | 30,120 | 0 |
| Overload, 60 s | 480,000 | 126,217 | 21,224,631 |
| After | 30,000 | 29,403 | 6,010, all in the first second |

At 3.8 times its best step, the cluster answered 101% of that step. There was no election, but 7 handoffs, and the p99 of the nine seconds after the first was 80 to 95 ms.

## The main job on four systems
`--workload workloads/follow-the-sun.yaml --time-scale 0.15`, with the seeds 9300 to 9302, in this order. Each commit ran its own benchmark, and SOFAJRaft that of 4c733722. All twelve runs were valid, with under 1% steal.

| System | Settled write p99 | Whole-phase write p99 | Settled read p99 | Mean of all; settled | Worst second | Moves | CPU |
|---|---|---|---|---|---|---|---|
| 30b2e9ac | 40.2, 25.0, 81.2 | 248, 267, 119 | 38.6, 24.4, 81.9 | 74.5; 68.0 | 289 | 4 | 124 |
| d3b192b | 47.4, 30.7, 94.9 | 250, 268, 122 | 45.3, 28.8, 93.6 | 73.8; 66.7 | 324 | 4 | 243 |
| 4c733722 | 40.6, 26.5, 83.1 | 160, 237, 103 | 39.4, 25.8, 83.2 | 61.0; 56.9 | 279 | 3 | 169 |
| SOFAJRaft | 162, 126, 101 | 164, 432, 127 | 159, 121, 98.9 | 155; 145 | 1,212 | 3 | 287 |
| 30b2e9ac | 40.2, 25.8, 82.0 | 246, 267, 120 | 38.3, 25.0, 81.9 | 74.3; 68.1 | 291 | 3 | 131 |
| d3b192b | 43.3, 43.2, 89.3 | 244, 266, 118 | 40.7, 41.4, 88.1 | 73.9; 66.9 | 324 | 4 | 240 |
| 4c733722 | 38.8, 25.7, 81.7 | 160, 238, 101 | 37.4, 24.7, 82.2 | 60.1; 56.2 | 279 | 3 | 140 |
| SOFAJRaft | 159, 99.9, 99.2 | 162, 322, 104 | 157, 98.0, 97.2 | 151; 143 | 1,122 | 3 | 285 |
| 30b2e9ac | 38.5, 24.6, 80.8 | 245, 266, 119 | 37.0, 23.9, 81.7 | 74.1; 67.8 | 285 | 4 | 113 |
| d3b192b | 45.9, 38.0, 91.8 | 243, 266, 118 | 43.1, 36.4, 93.0 | 73.9; 66.9 | 319 | 4 | 242 |
| 4c733722 | 38.6, 25.1, 82.6 | 161, 238, 101 | 37.3, 24.1, 82.7 | 60.3; 56.2 | 276 | 3 | 136 |
| SOFAJRaft | 160, 101, 98.9 | 162, 322, 116 | 157, 98.6, 97.1 | 150; 143 | 1,130 | 3 | 288 |

Against 30b2e9ac, the medians of the settled p99 differ by -1.4, +0.7 and +1.4 ms, which is about the spread between runs. The mean falls by 19%, and the CPU time rises by 13% (7 to 36% in the pairs).
The target of 58 ms for the mean was set against 68 for 30b2e9ac and 143 for SOFAJRaft, which are the settled means. The previous series compared it with the whole run's mean and called it missed. Like for like it is met, at 56.2; with the openings of these short sales it is 60.3.

The other regions' settled write p99 is 246 to 275 for 4c733722, 50 to 283 for 30b2e9ac, 47 to 270 for d3b192b and 121 to 393 for SOFAJRaft.

## Announced openings on three systems
`stampede.yaml` cut after Frankfurt's opening, with 3 s for the phase `tokyo`, and the seeds 9400 to 9402, in this order. SOFAJRaft also had `write_delay_ms=2`, `read_delay_ms=1` and `event_loops=4`, its settings for capacity.
Pairs are Tokyo and Frankfurt. 15,000 is the timeout, at which an unknown outcome counts.

| System | Validity, steal | Write p99 | Read p99 | Answered a second in Frankfurt's opening | Unknown | CPU |
|---|---|---|---|---|---|---|
| 30b2e9ac | Void, 1.9% | 69.9, 15,000 | 61.0, 15,000 | 101,000 | 994,003 | 74.0 |
| 5333fb47 | Valid, 0.7% | 52.6, 35.0 | 49.4, 33.6 | 200,000 | 0 | 83.5 |
| SOFAJRaft | Void, 0.0% | 221, 15,000 | 216, 15,000 | 187,000 | 129,248 | 77.4 |
| 30b2e9ac | Void, 0.1% | 53.1, 15,000 | 46.6, 15,000 | 116,000 | 842,307 | 69.1 |
| 5333fb47 | Valid, 0.2% | 51.0, 34.3 | 49.1, 33.1 | 200,000 | 0 | 83.5 |
| SOFAJRaft | Void, 4.4% | 180, 15,000 | 174, 15,000 | 137,000 | 629,498 | 101 |
| 30b2e9ac | Void, 1.0% | 80.4, 15,000 | 52.8, 15,000 | 113,000 | 870,208 | 77.5 |
| 5333fb47 | Valid, 0.3% | 49.0, 37.2 | 46.3, 35.1 | 200,000 | 0 | 84.6 |
| SOFAJRaft | Void, 0.9% | 187, 15,000 | 181, 15,000 | 149,000 | 512,998 | 87.7 |

The void runs' generators were 3 to 13 ms late. The target of 8 ms above the floor is missed by 10 and 6 ms. The worst second was 287 to 309.
The comparison favours sunlog in Frankfurt: SOFAJRaft's leader does not leave an open sale, so it moves at the opening, where sunlog's leaves 0.3 s before and costs Tokyo's last 3 s a p99 of 264 to 293.

## Failover, and a tour
One valid run each on that machine (5333fb47, 0.1% steal). `--workload workloads/failover.yaml --rate-scale 5 --time-scale 0.45` took 60.8 CPU s per million, and its worst second was 827.

| | Kill | Pause | Region killed | Neighbour paused |
|---|---|---|---|---|
| `write_outage_s` | 0.54, 0.34, 0.41 | 0.71, 0.58, 0.64 | 0.47, 0.38, 0.39 | 0.16, 0.02, 0.07 |
| Target | 0.50, 0.34, 0.41 | 0.85, 0.70, 0.75 | 0.55, 0.45, 0.45 | |
| `survivor_floor_recovery_s`; a dash if not before the next fault | 1.1, -, 1.2 | 2.1, -, 2.1 | 7.1, 1.1, 1.1 | 0, 0.4, 0 |

`--workload workloads/tour.yaml --warm-up 10` had a settled write p99 of 42.0, a read p99 of 40.3 and 217 CPU s per million. `one-sale.yaml` had 39.5 and 140 on another machine, in the large state's series, so a group's limit and its reads may cost half as much again. That was not profiled.

## Watchers
`--secure --workload workloads/watched-sale.yaml --gateways 2 --warm-up 30`, one run each of 6463f914, with 0.1% steal.

| Options | Validity | Settled write p50, p99 | Unknown | Moves | CPU | Watchers |
|---|---|---|---|---|---|---|
| None | Valid | 38.3, 44.4 | 0 | 0 | 176 | |
| `--watchers 100000` | Void: generator 61 ms late | 95.4, 447 | 136,888 | 2 | 313 | All ended with the cluster's map. Delay p50 665, p99 1,632; 6.5 of 6.9 million updates were snapshots |

The run without watchers had a p99 of 314 and a late generator before [the edge's changes](edge-cost.md). With watchers both targets are still missed. They share the 32 cores, and the run was not profiled.

## Not measured again
SOFAJRaft's openings took over four minutes each, three times the plan, and displaced the last single runs: `overlap.yaml`, the whole `stampede.yaml`, `surge.yaml`, the gateways' peak and faults, and 30,000 connections.
The manual has those from the previous series, which precedes [the edge's last changes](edge-cost.md). The main job has no valid run at full length.
