# Audit at the peak load

## Question

The changes since 0.1.0 were checked against clients' records only up to 30,000 requests a second, and without a fault aimed at a whole region.
Do the promises also hold from 40,000 to over 200,000 operations a second, on small heaps, when an outage meets an overload, a region is lost and returns, or all replicas restart?
Does each of 30,000 TLS clients have a write answered within 10 s of the selling region's loss?

These loads need one machine of 32 cores.

## Answer

A model that wrote none of the code tested 575ea1f3. No write was lost or repeated, no answer was wrong, and no replica ended by itself.
**On a small heap, one fault can end in a lasting collapse of the goodput.**

Nine replicas of `paired.yaml`, the relay and the load shared a virtual machine of 32 cores. The first machine had 30 to 45% steal time, so its runs count for safety only. The second had a median of 8%, and up to 34%.

## The collapse on a small heap

The workload is `restart-at-peak.yaml` with 30,000 clients, holds of 30 s, and 96 sale events of 60,000 seats. A killed replica starts 1 s later.

| Heap | Offered a second | Fault | Answered a second afterwards |
|---|---|---|---|
| 512 MiB | 450,000; 500,000 | None | All, for 44 s and 30 s. Where it was measured, the resident events were at their limit |
| 512 MiB | 450,000 | The leader is killed | 52,000 to 331,000, until the load ends 31 s later |
| 512 MiB | 450,000 to 500,000 | All are killed, three runs | Means of 35,000 to 154,000, until the load ends 30, 50 and 70 s later |
| 3 GiB | 450,000 | All are killed | All, from 25 s on |
| 512 MiB | 200,000 | All are killed, two runs | All, from about 30 s on, after 1.7 million unknown outcomes. In one run five distant replicas stayed `lagging`, by up to 507,000 entries, until the load ended |
| 256 MiB | 40,000 | All are killed | All, with no unknown outcome |

In the collapse, a third of the CPU time is idle, and a lagging replica's execution thread is at most a third busy. Unbought holds raise the stored inventory from 25 to 66 MB, so more events are on disk.
It is worse than HANG-373 and HANG-374 describe. 0.1.0 was not run. Two causes come from reading, and neither is confirmed:

- `StateLoads.prefetchEntries` looks 65,536 indexes ahead, whatever their size, and does not repeat a prefetch that was skipped or evicted. A replica that is behind then loads each event on demand, one at a time.
- Each such load takes several iterations of `ProtocolLoop`, which waits 1 to 3.5 ms between them at these rates. The lagging replicas applied about 20,000 entries a second under load, and 90,000 once it had ended.

## Runs

| Run | Faults | Result |
|---|---|---|
| Recorded with the checker of `tools/audit/load`: 80,000 a second with bursts of 200,000, 512 MiB, first machine | A region killed and cut, leader stalls, a kill of all with an overload, a wipe at a handoff | 3.1 million answered writes, 8.2 million reads. It failed only on 300,898 `session_expired` answers to resends, which the manual allows for a small heap; none of them ran afterwards |
| Recorded: 50,000 a second with a burst of 130,000, 384 MiB, TLS and leases | Faults at grants, a quorum change and elections; a region paused and wiped; slow disks, a rollback | 2.0 million writes, 7.5 million reads, of which 5.4 million used a lease and 867,000 a grant. Passed, with the check of the results' window relaxed for this heap |
| 11 runs of `sunlog bench`: 40,000 to 500,000 a second, 256 MiB to 3 GiB | Those above, a paused region, and leader stalls under overload | All linearizable, with no lost or repeated write |
| 30,000 HTTPS clients at up to 40,000 a second, 2 GiB, without delay between clients and replicas | Tokyo is killed, twice | Every client had a write answered within 8.0 and 7.5 s. `/livez` answered a new connection within 0.08 s |
| The same | All are killed | A leader after 8 s. 95% of the clients waited over 10 s, and up to 21 s. `/livez` took up to 8.8 s. The replicas' 20 cores were saturated |

An earlier run with 30,000 clients on Java's TLS had no wrong answer, but its load generator was too slow to judge durations.

## Promises

| Promise | Verdict | Evidence |
|---|---|---|
| An acknowledged write survives; order through leader moves and quorum changes; quorums of at least 3 and 7 | Held, without power losses | 5.1 million answered attempts, and the benchmark's histories |
| Linearizable reads by leader, quorum, grant and lease; the bound of stale reads | Held, without clock faults | 15.6 million reads |
| At most once, the first result for a resend, and no false failure | Held | 938,000 skipped entries |
| Results are kept for 2 minutes on a heap of 5 GiB | Not checked | All heaps were smaller |
| Writes resume within 10 s | Held | At most 2.8 s with up to two failed replicas, and 5.2 s during five stalls under overload. 5.4 to 6.7 s after a restart of all; 15 s once on the first machine |
| Each of 30,000 clients within 10 s, and `/livez` within 1 s | Held for a killed region; **missed** in one restart of all | Above |
| Planned changes fail nothing, with a p99 under 2 s | Held at 40,000 a second | 780,000 requests; at most 1.7 s |
| 80% goodput under overload, and recovery in 3 s | **Broken** after a fault on 512 MiB | Above. On 1 GiB, leader stalls kept the goodput, but recovery after a region's kill took over 5 s |
| A replica with an empty or old disk catches up before it votes | Held | 4 wipes, 1 rollback |
| The inventory's rules, transactions, groups, channels, transfers, expiries and schedules; paging changes no result | Held | 5.0 million results |
| The change feed, named streams and seat streams | Held, without retention | 7.3 million entries, 70,000 updates |
| Gateways' answers, and the callers' roles | Held | 3.8 million requests, 4,031 probes |
| Backups and the archive, restored to an index | Held | 4 restores |
| Valid requests exhaust no heap | Held | No exit |
| The bounds of grant holders' and slow disks' delays, proxies, drains and the controller | Exercised; not checked | |
| Latency targets, damaged files, clocks, retention, budgets, recovery, upgrades, embedding, rotation, bad input, monitoring, the command line and the TypeScript client | Not checked | |

## Leads

- After a restart of all, the replica that opens its port first seems to get its neighbour's clients too, and their handshakes on cold code.
- In one of two runs at 200,000 a second, the return of a paused Tokyo raised a second's p99 to 3.1 s, shortly before the handoff back. A returning replica was refusing requests then.
