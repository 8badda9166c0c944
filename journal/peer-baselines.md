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

## Measurements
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
The limit is shown to hold only at 40,000; on a quiet machine it may hold at 160,000 or more.

### etcd at 40,000 operations a second (all void)
| Run | Delays | Other settings | Settled sale write p99, ms | CPU s per million |
|---|---|---|---|---|
| Steady | 2 / 2 | | 4,854, with a growing backlog | 296 |
| Steady | 5 / 2 | `batch_size=16`, `GOMAXPROCS=8` | 15,000; 21% unknown | 513 |
| two-sales.yaml, 20 s, leader in Tokyo | 10 / 10 | | 470 in Tokyo, 605 in Frankfurt | 212 |

The guess that smaller batches and more threads would parallelize the range reads was wrong. Delays of 10 ms are the default because only that run kept up, although its load is also spread over more gateways.
Reads take at least a majority round trip, since etcd has no lease reads. It was not run on follow-the-sun.yaml.

### Three leader kills, `election_timeout_ms=1000`, `leader=sale` (both void)
| Peer | Write outage, s | Until p99 is normal, s |
|---|---|---|
| SOFAJRaft, 40,000 a second | 2.4, 2.1, 3.8 | 4.9, 6.8, 5.9 |
| etcd, 20,000 a second, delays 10 / 10 | 2.9, 1.7, 1.6 | 8.8, 7.9, 10.8 |

Each election chose another region, so a transfer back to Tokyo followed, with a second gap of 0.7 to 2.2 s.

## Not tried
SOFAJRaft's election priorities, which could save that transfer; its segment log; `gateway=nearest`; other collectors; kills at the default election timeout under full load; SOFAJRaft on two-sales.yaml.
