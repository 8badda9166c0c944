# Measuring SOFAJRaft and etcd fairly

## Problem
Earlier figures for the peers came from another generator, a key-value workload and no check of the answers, and no peer had been tuned for CPU.
A comparison needs the same relay, clients, workloads and report, and each peer at its best.

## Design
| Question | Chosen | Rejected |
|---|---|---|
| How clients reach a peer | A front end with our batching stream, so the client library, the generator and (for SOFAJRaft) the checker are unchanged | A driver for each peer in the generator: other retry rules, and nothing checked |
| Finding SOFAJRaft's leader | Only the leader reports `ready`. Other replicas hold, forward and resend what reaches them during a change | Refusing there: the client probes idle replicas every 500 ms and backs off up to 2 s, which would be charged to the peer |
| Per-source relay ports | SOFAJRaft: an RPC factory maps replica ids to addresses. etcd: peer URLs are Unix sockets that the adapter forwards | Both need one address for each member, the same on all members |
| When `leader=sale` moves | 3 s ahead, but at the phase boundary if a sale is open | Always ahead: the last seconds of the old sale would set its p99 |
| Class path | `./sunlog` builds and adds the module only for these targets | Always: RocksDB in every first build |

The peers are favoured in several ways. SOFAJRaft takes no snapshots and keeps its change feed in memory. etcd's adapter is not counted as server CPU, and etcd does less work than the inventory (docs/baselines.md).
conda-forge's newest etcd was 3.4.16, older than Debian's 3.4.23, so it was not measured.

## Three alternating runs
Commit `8d43a2f`, paired.yaml, 32 otherwise idle cores. The host was busy: in each round of about 450 s the virtual CPUs waited 1,572, 897 and 255 s for it with etcd, and 666, 111 and 200 s with SOFAJRaft.
A star marks a void run, whose latencies are upper bounds. No run had an unknown outcome, and every SOFAJRaft history was linearizable. SOFAJRaft with `leader=sale` is in [comparisons.md](comparisons.md).

### follow-the-sun.yaml
`--time-scale` is 0.15 with `leader=sale` and 0.1 with `leader=virginia`. Times are in ms, for Tokyo, Frankfurt and Virginia.

| Peer, leader | Run | Settled sale write p50 | Its p99 | Settled hot read p99 | Settled mean | Worst second | Gaps at transfers | CPU s per million |
|---|---|---|---|---|---|---|---|---|
| etcd, sale | 1* | 459, 1372, 763 | 2310, 4813, 2908 | 2841, 6889, 4526 | 584, 1774, 1200 | 7504 | 722, 478, 452 | 302 |
| | 2* | 187, 163, 227 | 425, 476, 1015 | 452, 625, 1282 | 329, 276, 321 | 1475 | 588, 402, 328 | 284 |
| | 3* | 205, 139, 135 | 402, 494, 477 | 465, 592, 614 | 341, 252, 250 | 1221 | 582, 392, 408 | 290 |
| etcd, Virginia | 1* | 322, 275, 172 | 485, 532, 495 | 688, 668, 618 | 443, 385, 288 | 782 | | 260 |
| | 2* | 271, 236, 129 | 380, 436, 353 | 611, 544, 393 | 398, 350, 229 | 639 | | 273 |
| | 3 | 263, 207, 114 | 364, 336, 308 | 609, 485, 327 | 396, 326, 212 | 639 | | 280 |
| SOFAJRaft, Virginia | 1 | 246, 191, 96 | 249, 195, 98 | 153, 97, 2.0 | 157, 116, 45 | 279 | | 175 |
| | 2 | 246, 189, 96 | 249, 191, 97 | 153, 95, 1.7 | 157, 115, 45 | 274 | | 158 |
| | 3 | 247, 190, 96 | 250, 192, 98 | 153, 96, 2.0 | 158, 115, 45 | 276 | | 189 |

etcd 3.4 is near its limit at 40,000 a second, so its figures follow the host's load. They do not stand for later versions.

### Leader kills
The first four kills of leader-kills.yaml, with `leader=tokyo` and `election_timeout_ms=1000`. etcd ran at half the rate, so that it could clear its backlog between kills.

| Peer | Run | Write outage, s | Until p99 is normal, s | Gaps around the transfers back, s |
|---|---|---|---|---|
| SOFAJRaft | 1 | 1.9, 1.9, 2.4, 2.1 | 2.9, 5.9, 5.9, 4.9 | 1.7, 1.7, 1.7 |
| | 2 | 2.4, 2.4, 2.0, 2.4 | 5.0, 4.9, 3.9, 4.9 | 0.7, 0.8, 1.7, 1.8 |
| | 3 | 1.7, 2.6, 2.4, 2.1 | 3.0, 6.9, 3.9, 3.9 | 1.7, 0.9, 0.8 |
| etcd | 1* | 1.8, 2.8, 2.7, 1.8 | 2.9, 2.9, 2.9, 2.9 | 1.3, 2.3, 2.2, 1.1 |
| | 2 | 2.6, 3.2, 2.7, 2.7 | 2.9, 4.9, 2.9, 2.9 | 0.8, 2.1 |
| | 3 | 3.7, 2.6, 1.8, 1.8 | 3.9, 2.9, 2.9, 2.9 | 2.2, 2.3, 1.2, 1.3 |

### Highest rate in Tokyo's sale
`tools/find_capacity.py` on 20 s of the sale with `leader=tokyo`. The limit is 174 ms, the majority's floor of 149 plus 25.
SOFAJRaft had `write_delay_ms=2`, `read_delay_ms=1` and `event_loops=4`, and etcd had `write_delay_ms=5`; no other values were tried.

| Peer | Run | Thousands a second: settled write p99 in ms. The highest rate that passed is bold |
|---|---|---|
| SOFAJRaft | 1 | 120: 160.9*; **160**: 168.4*; 200: 174.3*; 240: 188.4* |
| | 2 | 120: 158.0; **160**: 158.7; 200: 177.7*; 240: 183.4 |
| | 3 | 120: 161.0; **140**: 161.4; 160: 179.6*; 240: 250.0* |
| etcd | 1 | 4: 167.3; **8**: 171.8; 12: 185.3* |
| | 2 | **12**: 165.5; 20: 195.7; 30: 406.0* |
| | 3 | **12**: 167.3; 20: 184.1; 30: 224.0 |

SOFAJRaft's only valid failure is at 240,000, which it still carried in full. It missed narrowly at 200,000 in void runs, so its limit lies between 160,000 and 240,000.

## Tuning runs
paired.yaml, 20 cores for cluster, relay and generator, while 12 other cores of the machine were saturated. **One run each.** "Void" runs exceeded the 2 ms lateness limit, so their latencies are upper bounds.
*Steady* is 20 s of the Tokyo sale with the leader in Tokyo; its CPU includes much JIT compilation. *Sun* is follow-the-sun.yaml at `--time-scale 0.15`. Delays are `write_delay_ms` / `read_delay_ms`.
Every SOFAJRaft history was linearizable, with no unknown outcome.

### SOFAJRaft at 40,000 operations a second
| Run | Delays | Settled sale write p99, ms | Hot read p99, ms | CPU s per million |
|---|---|---|---|---|
| Steady, default timers | 1 / 0 | 164 | 6.4 | 229 |
| Steady, default timers | 5 / 1 | 166 | 6.3 | 185 |
| Sun, `leader=sale`, default timers | 5 / 1 | 164, 104, 105 | 3.9, 3.4, 4.3 | 171 |
| Sun, `leader=sale` | 1 / 0 | 159, 100, 101 | 4.2, 2.4, 3.5 | 212 |
| Sun, `leader=virginia` | 10 / 2 | 260, 202, 108 | 156, 98, 3.7 | 114 |

Longer batches trade latency for CPU, because most of the cost is thread wake-ups for each log entry. The last run also has no cold new leader. In the third run, SOFAJRaft's timer wheels, which tick every millisecond, took 0.8 of 5.2 cores.
Shared timers and no timer for each read index remove those threads; that gain was not measured by itself.
In the fourth run the hot region's write gaps at the three transfers were 658, 455 and 320 ms, and the worst second's p99 was 1,073 ms.

### SOFAJRaft's capacity
Its majority floor from Tokyo is 148 ms, so it can never be within 25 ms of the 33 ms floor of a quorum of 3. Against its own floor the limit is 173 ms.

| Steady, delays 2 / 0, 2 event loops | Settled p50 / p99, ms | CPU s per million |
|---|---|---|
| 120,000 a second (void: generator 6.3 ms late) | 173 / 225 | 73 |
| 160,000 a second (void: generator 3.9 ms late), default timers | 163 / 187 | 60 |

Both rates were carried in full, and the leader used 3.3 cores at 160,000. The higher rate had the lower latency, so the machine's other load decided these figures.

### etcd at 40,000 operations a second (all void)
| Run | Delays | Other settings | Settled sale write p99, ms | CPU s per million |
|---|---|---|---|---|
| Steady | 2 / 2 | | 4,854, with a growing backlog | 296 |
| Steady | 5 / 2 | `batch_size=16`, `GOMAXPROCS=8` | 15,000; 21% unknown | 513 |
| two-sales.yaml, 20 s, leader in Tokyo | 10 / 10 | | 470 in Tokyo, 605 in Frankfurt | 212 |

The guess that smaller batches and more threads would parallelize the range reads was wrong. Delays of 10 ms are the default because only that run kept up, although its load is also spread over more gateways.
Reads take at least a majority round trip, since etcd has no lease reads.

### Three leader kills, `election_timeout_ms=1000`, `leader=sale` (both void)
| Peer | Write outage, s | Until p99 is normal, s |
|---|---|---|
| SOFAJRaft, 40,000 a second | 2.4, 2.1, 3.8 | 4.9, 6.8, 5.9 |
| etcd, 20,000 a second, delays 10 / 10 | 2.9, 1.7, 1.6 | 8.8, 7.9, 10.8 |

Each election chose another region, so a transfer back to Tokyo followed, with a second gap of 0.7 to 2.2 s.

## Not tried
SOFAJRaft's election priorities, which could save that transfer; its segment log; `gateway=nearest`; other collectors; kills at the default election timeout under full load; SOFAJRaft on two-sales.yaml.

## A heap that was unfair to SOFAJRaft
d772d36 raised a local replica's maximum heap above its touched part. sunlog sets its own soft limit, and SOFAJRaft
had none. Its settled write p99 was then 161, 107 and 104 ms in the headline series, and 293, 146 and 431 in one run
on an idle machine. With `SoftMaxHeapSize` inside the touched part, one run there gave 164, 103 and 107 ms, at 246 CPU s
per million. That is still worse than the 158, 98 and 98 ms at 196 s of 6f42b82, for a reason not found, so the manual
quotes those.

## Options of its own
SOFAJRaft also inherited options chosen for sunlog: earlier C2 compilation, compact object headers and huge pages for code.
It now has those of 6f42b82 again, in `distribution/jvm/baseline.options`, with a fixed heap.
These runs of follow-the-sun.yaml at `--time-scale 0.15` with `leader=sale` took place within 25 minutes, on 26 cores beside builds.

| Order | Code | Settled sale write p99, ms | CPU s per million | Generator's p99 lateness, ms |
|---|---|---|---|---|
| 1 | Own options | 158.7, 100.8, 99.5 | 250 | 0.65 |
| 2 | 6f42b82 | 156.3, 97.1, 287.7 | 145 | 0.18 |
| 3 | The same build as 1 | 257.7, 111.9, 96.1 | 135 | 0.27 |
| 4 | Own options and a monotonic log time | 155.9, 96.4, 97.7 | 110 | 0.17 |

The latency is back at its earlier level. The guess that the options explained 246 against 196 CPU s is not supported:
one build took 250 and 135, so the host's state outweighs them. Their own effect was not isolated, and no other
collector was tried. CPU figures compare only between alternating runs.

Runs 2 and 3 each had a stall, and failed the check with holds that expired up to 8 and 2 s early. The adapter took log time from
the wall clock, and this machine's steps forward: it later gained 0.46 s on the monotonic clock in a few minutes. `LogClock` now reads it
only at the start. No step occurred during run 4.
