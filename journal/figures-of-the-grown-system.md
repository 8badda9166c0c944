# Figures of the grown system

The targets of the openings, the overlapping sales, the failovers and the edge had been tried only at small scale. This entry records every full-scale run, void and bad ones too.

All runs used default settings and, unless stated, `topologies/paired.yaml`, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. The load generator, the relay and all replicas share it.
**Each figure is from a single run unless it says otherwise.** Every history was linearizable. Latencies are in ms, and triples are Tokyo, Frankfurt and Virginia, whose floors are 33, 21 and 77 ms.
A run is *void* if the p99 lateness of the generator or the relay exceeds 2 ms. *Steal* is the share of the machine's CPU time that its host withheld. *Cores* is the highest use of one process over 10 s, warm-up and check included.
934be2bf is 959f175c before its rebase; its base is d9567aba. Commands are the arguments of `./sunlog bench --out DIR`.

## The main job against 30b2e9ac
`--workload workloads/follow-the-sun.yaml --time-scale 0.15`, **three alternating runs of each commit**, in the order shown. All were valid, with at most 0.4% steal and no unknown outcome.

| Commit | Settled write p99 | Whole-phase write p99 | Mean of all operations | Worst second | Moves | CPU s per million |
|---|---|---|---|---|---|---|
| 30b2e9ac | 37.7, 24.8, 80.5 | 245, 267, 119 | 73.9 | 291 | 3 | 112.4 |
| d5734b51 | 38.9, 25.4, 81.7 | 160, 237, 101 | 60.5 | 276 | 3 | 134.9 |
| 30b2e9ac | 37.5, 24.8, 80.8 | 245, 267, 119 | 73.8 | 283 | 3 | 111.1 |
| d5734b51 | 41.0, 25.3, 82.2 | 224, 237, 101 | 61.4 | 279 | 4 | 142.4 |
| 30b2e9ac | 38.1, 24.8, 81.7 | 246, 267, 119 | 74.1 | 287 | 3 | 114.0 |
| d5734b51 | 40.3, 25.0, 81.9 | 223, 238, 101 | 61.1 | 283 | 4 | 135.7 |

By the medians, the mean fell by 17% (the target of 58 ms is missed), **the CPU time rose by 21%** (the target was 0.65 of 30b2e9ac's), and the settled p99 rose by 2.6, 0.5 and 1.1 ms (the target was at most 1).
The time scale shortens the ramps, so the whole-phase figures do not test the full-length target.

The regions near a sale pay with their write tail. Medians of the other regions' settled write p99, 30b2e9ac then d5734b51:

| Sale | Tokyo | Seoul | Frankfurt | London | Virginia |
|---|---|---|---|---|---|
| Tokyo | | 75, 263 | 281, 257 | 266, 249 | 202, 253 |
| Frankfurt | 267, 269 | 282, 269 | | 51, 264 | 131, 273 |
| Virginia | 246, 251 | 272, 271 | 186, 272 | 164, 259 | |

`--workload workloads/baskets.yaml --time-scale 0.15` followed on the same machine (d5734b51, one run, valid). Its settled write p99 was 39.8, 25.6 and 82.6, at most 0.7 ms above the medians without baskets, which meets the target of 2 ms.
Baskets within the sale had a p99 of 39.9, 25.8 and 82.6, and the others 267, 270 and 262. It took 139.9 CPU s per million.

## Openings
| Run | Commit | Validity | Write p99 of the openings | Read p99 | Unannounced leader arrives, s | Worst second | Busiest replica, cores | CPU s per million |
|---|---|---|---|---|---|---|---|---|
| `--workload workloads/stampede.yaml` | e55c3db0 | Valid, steal 0.4% | 78.5, 44.8, 179 | 74.9, 61.7, 193 | 0.52 | 309 | 3.0 | 77.7 |
| The same | 934be2bf | Void: generator 63 ms late, steal 8.7%; a 240 s timeout fired, but the report was written | 610, 152, 1,476 | 603, 147, 1,079 | 1.01 | 1,589 | 2.5 | 69.3 |
| The same with 3 s after each of the first two openings and nothing after the third, `--rate-scale 2.5` | e55c3db0 | Void: generator 24 ms late, no steal | 623, 455, 221 | 621, 544, 305 | 0.67 | 1,090 | 3.1 | 41.2 |

None had an unknown outcome. The write p99 of each second of the valid run:

    Tokyo      46 51 44 46 46 102 47 96 45 42
    Frankfurt  45 39 40 44 35 52 41 36 36 50
    Virginia   218 95 92 91 92 89 93 98 93 89

The leader's arrival (1 s) and the worst second (400 ms) are met, and the busiest replica is at its limit of 3 cores. The p99 within 8 ms of the floor is missed in all three openings, as is the target at 2.5 times the rate.
The leader leaves for Frankfurt's announced opening 0.3 s before Tokyo's phase ends, so the 15 s after Tokyo's opening have a write p99 of 257 ms.

**Three runs** of the first two openings alone, with 3 s between them (d5734b51; valid, at most 0.3% steal, no unknown outcome), also miss the target:

| Write p99: Tokyo, Frankfurt | Read p99 | Worst second of Tokyo's writes | Busiest replica, cores | CPU s per million |
|---|---|---|---|---|
| 57.2, 38.2 | 56.1, 35.7 | 76 | 3.1 | 84.8 |
| 50.0, 35.6 | 47.2, 34.9 | 64 | 2.9 | 82.7 |
| 52.4, 40.8 | 47.5, 37.9 | 62 | 3.0 | 83.9 |

Before the last changes to the opening, three such runs had 46.7, 44.1 and 45.8 in Tokyo and 76, 51 and 52 in Frankfurt. Those did not alternate with these, and ran on another machine.

## Capacity
`--workload workloads/surge.yaml --rate-scale 25` (e55c3db0; void: generator 20 ms late, no steal) misses a million operations a second by far. The three sales answered 575,000, 546,000 and 545,000 a second, and 39,218,003 operations had an unknown outcome.
There were 6 leader moves and no election, at 34.9 CPU s per million. The generator used 8.7 cores and the busiest replica 3.5. The run does not show which of them is the limit.

## Overlapping sales
`--workload workloads/overlap.yaml` (934be2bf; valid, steal 1.2%, no unknown outcome, 77.9 CPU s per million). Settled figures:

| Phase | Leader | Moves | Shared floor | Slowest sale's write p50, p99 | Other sales' write p99 | Median reads |
|---|---|---|---|---|---|---|
| Tokyo alone | Tokyo | 0 | 33 | 35.8, 42.6 | | |
| Tokyo, Frankfurt | Virginia | 1 | 149 | 164, 177 | 119 | 38.1, 26.1 |
| All three | Virginia | 0 | 149 | 165, 176 | 116, 90 | 38.5, 25.6, 81.9 |
| Frankfurt, Virginia | London | 1 | 77 | 86.8, 95.3 | 35.9 | 23.7, 82.4 |

30b2e9ac is recorded with 247, 250 and 110 ms. One move for each phase is met. The p99 is 28, 27 and 18 ms above the shared floor, against a target of 12.

`--workload workloads/two-sales.yaml --time-scale 0.33` (7ea3560e; valid, steal 0.5%, no unknown outcome, 223 CPU s per million) kept its leader in Virginia. The settled write p99 was 164 in Tokyo (target 160) and 108 in Frankfurt.
The settled median reads were 35.8 and 23.9 (targets 36 and 24), and the settled mean 62.1 (target 70).

## Failover at 200,000 operations a second
`write_outage_s`, by the region of the sale. All runs have `--rate-scale 5`, no unknown outcome and at most 0.2% steal.

| Workload | Commit | Validity | Kill | Pause | Region killed |
|---|---|---|---|---|---|
| Target | | | 0.50, 0.34, 0.41 | 0.85, 0.70, 0.75 | 0.55, 0.45, 0.45 |
| `failover.yaml --time-scale 0.45` | 934be2bf | Void: generator 3.4 ms late | 0.50, 0.38, 0.41 | 1.02, 0.61, 0.79 | 0.49, 0.41, 0.38 |
| `failover-at-opening.yaml --time-scale 0.6` | e55c3db0 | Valid | 0.41, 0.48, 0.35 | 0.62, 0.95, 0.83 | 0.41, 0.52, 0.46 |
| `failover-at-handoff.yaml --time-scale 0.6` | e55c3db0 | Valid | 0.47, 0.59, 0.38 | 0.80, 0.83, 0.94 | 0.44, 0.28, 0.39 |

16 of the 27 outages meet their target. At an opening the failed leader is still in the previous sale's region. A pause of the leader's neighbour cost 0.15, 0.03 and 0.08 s.

`survivor_floor_recovery_s`, against a target of 3 s. Its threshold is 1.25 times the floor plus 5 ms, which is stricter than the target's 25 ms for floors below 80 ms. A dash means that it was not reached before the next fault.

| Workload | Kill | Pause | Region killed |
|---|---|---|---|
| `failover.yaml` | 1.1, -, - | 3.0, -, - | 1.0, -, 5.1 |
| `failover-at-opening.yaml` | 4.8, -, 2.8 | 7.9, 6.9, 2.9 | 7.9, 6.9, 1.9 |
| `failover-at-handoff.yaml` | 2.6, 6.5, 2.6 | 2.6, 3.6, 2.6 | 0.6, 0.4, 2.4 |

By the target's own 25 ms, all nine faults at an opening had recovered: from 3 to 7 s after the fault, each second's write p99 was at most 54, 44 and 95 ms.
After the kill of the handoff's target in Tokyo, the write p99 was 161 to 177 ms over those seconds: until that replica has caught up, Tokyo's quorum of three needs Virginia.

## The edge
All with `--secure`. The main job is `--workload workloads/follow-the-sun.yaml --time-scale 0.15 --connections 30000 --warm-up 45`, with a target of 8 ms above the floor. None of its runs had an unknown outcome.

| API | Commit | Validity | Settled write p50 | p99 | CPU s per million |
|---|---|---|---|---|---|
| `--api http` | e55c3db0 | Valid, steal 0.7% | 37.2, 24.6, 81.2 | 49.7, 68.5, 87.9 | 232 |
| `--api http` | 934be2bf | Void, steal 13% | 55, 33, 100 | 127, 65, 168 | 242 |
| `--api grpc` | 934be2bf | Void, steal 14% | 182, 117, 107 | 618, 355, 417 | 256 |

Gateways: `--topology topologies/three.yaml --set leader=tokyo --workload workloads/gateway-peak.yaml --api http --connections 16000 --warm-up 40`.

| Options | Commit | Validity | Offered, answered a second | Unknown | Cores: generator, busiest gateway, busiest replica |
|---|---|---|---|---|---|
| `--gateways 4` | 934be2bf | Void, steal 10% | 200,000, 113,000 | 2,597,568 | 13.1, 2.2, 1.9 |
| `--gateways 1 --rate-scale 0.45` | 7ea3560e | Valid, no steal | 90,000, 60,000 | 901,552 | 7.1, 3.0, 1.6 |
| `--gateways 2 --rate-scale 0.9` | 7ea3560e | Valid, no steal | 180,000, 95,000 | 2,561,926 | 12.1, 2.8, 1.7 |

The last two are saturated on purpose. Doubling the gateways gave 1.6 times the throughput, against a target of 1.8.

Watchers: `--workload workloads/watched-sale.yaml --gateways 2 --warm-up 30`, 62,500 operations a second, on 934be2bf with no steal.

| Options | Validity | Settled write p50, p99 | Unknown | Watchers |
|---|---|---|---|---|
| None | Void: generator 38 ms late | 49.8, 314 | 0 | |
| `--watchers 100000` | Void: generator 276 ms late | 243, 1,215 | 217,915; seconds 2 to 6 have a p99 of 15 s | All 100,000 ended with the cluster's map. Delay p50 709, p99 1,757; 2.7 of 6.5 million updates were snapshots |

Faults: `--workload workloads/gateway-faults.yaml --rate-scale 10 --gateways 2 --watchers 100000 --warm-up 30` (7ea3560e; void: generator 221 ms late, no steal) had 175,696 unknown outcomes and a settled write p50 of 570 and p99 of 3,019.
A gateway's kill, the leader's kill and a gateway's pause stopped writes for 0.24, 0.43 and 0.15 s. The only election followed the leader's kill. All 100,000 watchers ended with the cluster's map after 27,508 reconnections, with a delay p99 of 2,429.

Of the edge's targets above, only these are met: the watchers' final maps, and faults without a lost change, a repeated write or an extra election. The run without watchers is already slow, with 9 of the 32 cores busy on average and no process above 2.0, which suggests one saturated thread. It was not profiled.

## Rebuild
`tools/large_state.py --out DIR --seats 240000000 --topology topologies/three.yaml -- --workload workloads/rebuild.yaml` (7ea3560e; valid, no steal, no unknown outcome).
The transfer took 62.2 s from `SNAPSHOT_TRANSFER_STARTED` to `SNAPSHOT_INSTALLED`, and the replica voted after 66.2 s. With the 4.14 GB measured earlier for this state, that is 53% of 1 Gbit/s, against a target of 80%.
The sale's write p99 of single seconds was 36 to 40 before the wipe. During the transfer it was mostly 38 to 43, with five seconds at 44, 46, 48, 49 and 63.

## Not measured
`follow-the-sun.yaml` at full length, SOFAJRaft on `two-sales.yaml`, unary gRPC on 30,000 connections and four gateways without steal, and the highest rate that `surge.yaml` sustains.
