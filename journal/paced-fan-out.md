# The watched sale: a paced fan-out

`workloads/watched-sale.yaml --gateways 2` had a settled write p99 of 314 ms without watchers, and a delay p99 of 1.8 s with 100,000 ([the figures](figures-of-the-grown-system.md)).
All runs here have TLS and 12 cores of a 32-core virtual machine whose other cores were busy. The same build's CPU time varied by about 15% between runs. Every history was linearizable with no unknown outcome, and every watcher ended with the cluster's map. Times are in ms.

## Without watchers
The busiest thread is the generator's. It had one shard for each 70,000 operations a second, a figure from a mix with 80% reads. This workload has 80% writes, so its one shard took 0.74 cores. No server thread was above 0.41.
The shard's profile is flat: responses 37%, new requests 20%, and the rest gRPC and TLS. A shard now has at most 21,000 writes a second.

| Replicas, operations a second | Shards | Busiest shard, cores | Idle cores | Generator's lateness p99 | Settled write p50, p99 |
|---|---|---|---|---|---|
| 3, 62,500 | 1 | | | 0.7 | 35.6, 38.3 |
| 3, 69,400 | 1 | 0.87 | 5.6 | 0.7 | 35.9, 39.6 |
| 3, 69,400 | 3 | 0.55 | 4.1 | 1.4 | 36.6, 42.9 |
| 9, 62,500 | 1 | 0.74 | 3.0 | 17 | 37.8, 48.6 |
| 9, 62,500 | 3 | 0.37 | 1.3 | 21 | 42.3, 70.8 |

**The 314 ms did not recur, and more shards were slower here**, because their smaller batches cost 1.5 cores more. I kept them for the slack: a thread at 0.74 to 0.87 cores saturates when its core is 15 to 35% slower, and the slow run's generator was 38 ms late beside idle cores. That cause is an inference. Only a larger machine can confirm it.

## With watchers
Every 400 ms each loop wrote to all its watchers at once, for about 60 ms, and the watchers' processes read at the same time. The sale competed with that burst.
Now a loop serves its watchers in a rotation at a constant rate. A topic is published four times in a rotation, and a watcher takes the latest publication, so the rotation adds a quarter of its length to the delay and not all of it.

Three replicas, two of them in the sale's region, two gateways, 26,000 watchers and `--rate-scale 0.4` (20,000 writes a second). Each row adds one change, and lists its runs. The three intended alternations were not reached.

| Build | Settled write p99 | Read p99 in two single seconds | Delay p99 | A gateway's µs an update | Watchers' cores |
|---|---|---|---|---|---|
| No watchers | 6.2 | 3.0, 2.9 | | | |
| Bursts | 13.8; 12.5 | 9.2, 8.9; 8.6, 6.2 | 644; 649 | 20; 24 | 0.9; 1.2 |
| Paced | 13.1 | 5.0, 5.7 | 543 | 28 | 1.5 |
| Watchers at a lower priority, on fewer loops | 11.7; 10.9 | 6.7, 6.2; 7.3, 5.2 | 635; 560 | 28; 29 | 1.3; 1.2 |
| Normal priority; they poll every 5 ms; one CRC for each message; [a gateway's compiler options](edge-cost.md) | 26.3 (profiled); 10.8; 10.0 | 4.0, 4.2; 3.8, 5.1; 4.2, 3.8 | 612; 562; 614 | 22; 19; 21 | 1.0; 0.8; 0.9 |
| The same without uncommon traps | 9.2 | 3.8, 3.9 | 547 | 19 | 0.8 |

- A wrong guess: pacing alone would be free. It cost a third more, because each write now woke a sleeping reader, which was 17% of the gateway's profile. That is a cost of loopback, so the benchmark's watchers now sleep between polls. It fell to 3%.
- The CRC of the uncompressed snapshot was 5 to 7% of the profile, and is gone from it. Both shares come from profiles; the last row's changes were not timed apart.
- The lower priority gained nothing, and on saturated cores raised the delay's p99 from 1.1 to 3.2 s. It was removed.
- Fewer loops were removed too. With 6,000 reconnections the delay's p99 was 4.0 and 4.7 s on two loops, in two simultaneous runs, and 2.2 s on three, alone.
- With 36,000 watchers at the full rate, 12 cores were nearly saturated. The settled write p99 was 18 with one shard and bursts, and 62 to 187 with three shards. Those runs rank nothing.

## What stands in the way
| Target | State | Obstacle |
|---|---|---|
| 100,000 watchers within 1 s | Not run after these changes; 26,000 have 0.55 to 0.61 s | Cores. 250,000 updates a second at 20 µs, and 14 µs for their readers, take 8.5. The sale on nine replicas takes 9 to 11 |
| The write p99 rises by at most 3 ms | **Missed**: 3.0 to 4.6 once settled. The first second has 49 to 78, against 8 | A sale's connection shares its loop with watchers, which raises that loop from 0.42 to 0.58 cores. About half of an update is the kernel's `send`. The first second probably waits for compilation, since no snapshot is sent before the opening; I did not profile it |

Not tried: separate gateways for watchers, which needs no code, and a longer rotation, which the delay has room for.
