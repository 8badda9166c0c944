# Figures of the grown system

The targets of the openings, the overlapping sales, the failovers and the edge had been tried only at small scale. This entry records every full-scale run, void and bad ones too.

All runs used default settings and, unless stated, `topologies/paired.yaml`, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. The load generator, the relay and all replicas share it.
**Each figure is from a single run unless it says otherwise.** Every history was linearizable. Latencies are in ms, and triples are Tokyo, Frankfurt and Virginia, whose floors are 33, 21 and 77 ms.
A run is *void* if the p99 lateness of the generator or the relay exceeds 2 ms. *Steal* is the share of the machine's CPU time that its host withheld. *Cores* is the highest use of one process over 10 s, warm-up and check included.
934be2bf is 959f175c before its rebase; its base is d9567aba. Commands are the arguments of `./sunlog bench --out DIR`.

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

Watchers: `--workload workloads/watched-sale.yaml --gateways 2 --warm-up 30`, 62,500 operations a second, on 934be2bf with no steal.

| Options | Validity | Settled write p50, p99 | Unknown | Watchers |
|---|---|---|---|---|
| None | Void: generator 38 ms late | 49.8, 314 | 0 | |
| `--watchers 100000` | Void: generator 276 ms late | 243, 1,215 | 217,915; seconds 2 to 6 have a p99 of 15 s | All 100,000 ended with the cluster's map. Delay p50 709, p99 1,757; 2.7 of 6.5 million updates were snapshots |

Of the edge's targets above, only the watchers' final maps are met. The run without watchers is already slow, with 9 of the 32 cores busy on average and no process above 2.0, which suggests one saturated thread. It was not profiled.
