# Conditional commit

## Problem

A distant write took its round trip to the leader plus the leader's commit. With sales in Tokyo and Frankfurt, the best leader is in Virginia,
and Tokyo's writes took 148 + 76 ms. Yet the leader and its neighbour hold two copies after 1 ms, and the gateway must receive the entry anyway.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who learns of the second copy | The leader, which passes it on in its appends | The follower tells each gateway: 0.5 ms less, but one more message for each gateway and batch. Not built |
| When to offer | Only if the entries include a third replica's write | Always: every read then waits for entries that no write needs early |
| How a read waits for an offered entry | Until it is applied, or a later term is. The gateway fsyncs offered entries at once | Conflict tests, as for quorum reads: every gateway would decode each command twice. Not built, as the wait cost at most 0.2 ms of any median read |
| Whose witnesses bound a rollback | Both: the leader's at the offer, the gateway's at its commit | Only the leader's. Its commit position stays behind, so its witnesses confirm nothing (`GATEWAY_USES_LEADER_WITNESSES`) |
| Boot ids | Equal, and that start has answered a heartbeat since it became known | Equal only, as first designed. A delayed heartbeat of the earlier start makes the ids equal again (`UNCONFIRMED_START`) |
| The term of the offered entry | Implied: only an established leader offers, and its first entry is committed | A test at the gateway, which could never fail |
| Fsync interval of the first two holders | 0.3 ms, divided by the busiest third gateway's share of writes | None: up to 800 fsyncs a second on each, for the 5% of a lone sale's writes. Not built |
| Announcing an offer | At the interval of an awaited commit, sharing its timer | A quarter of that: Tokyo's p99 was 160.7 instead of 160.5 ms, with 1% more messages |
| Leases | No offers while the leader has them on | A lease read in the leader's region takes 1 ms, and would wait for the commit |

A case that the first version missed: if the second nearest follower answers probes but has a slow disk, the leader commits through a distant one.
Each read in the leader's region then waited for that commit, and not for 32 ms. The leader now makes no offer while either of its two nearest voters lags
(`ConditionalCommitTest.slowDiskOfTheDecidingFollowerDelaysNoRead`).

## The gain alone

The simulator, with 3,000 operations a second for 3 s, 20% writes, fsyncs of about 1 ms, the real controller's grants, and the leader and `w = 3` pinned.
Each cell is without and with offers, on one seed. A write is the home region's to its sale; latencies are in ms.

| Layout, leader, sales | Write p99, Tokyo | Write p99, Frankfurt | Mean of all | Messages a second | Fsyncs a second |
|---|---|---|---|---|---|
| paired, Virginia, both | 236.9, 160.5 | 178.9, 101.6 | 67.9, 53.5 | 21,881, 22,968 | 1,780, 2,981 |
| paired, Tokyo, both | 36.5, 36.6 | 273.6, 242.6 | 53.4, 50.7 | 16,756, 17,569 | 1,211, 2,195 |
| spread, Oregon, both | 172.1, 107.9 | 220.4, 155.3 | 101.7, 89.5 | 21,149, 22,549 | 1,456, 2,913 |
| triples, London, both | 298.7, 242.9 | 101.1, 100.7 | 91.8, 84.8 | 28,238, 28,900 | 1,750, 2,538 |
| triples, Virginia, both | 162.3, 162.3 | 99.3, 99.3 | 71.5, 71.5 | equal | equal |

| Lone sale at the leader | Its write p99 | Other regions' median write | Messages a second | Fsyncs a second |
|---|---|---|---|---|
| paired, Tokyo | 36.6, 36.7 | 27 to 29 less | 14,118, 14,411 | 1,231, 1,571 |
| paired, Frankfurt | 24.0, 24.0 | 15 to 17 less | 15,399, 15,663 | 1,527, 1,821 |
| paired, Virginia | 81.4, 81.4 | 73 less | 13,212, 13,524 | 1,837, 2,176 |
| spread, Tokyo | 74.9, 74.7 | 66 less | 13,639, 13,942 | 1,267, 1,662 |

On three generated layouts nothing changed: the leader had two neighbours, or its two nearest followers shared a region. No region's mean read rose by more than 2 ms in any run.

Real processes ran with offers switched on and off every 10 s. All nine replicas and the load shared three overloaded cores, so the benchmark declared its latencies void.

| Workload | Without | With |
|---|---|---|
| Two sales, 600 operations a second, leader in Virginia: Tokyo's median write in the last 50 s | 236 to 240 ms | 161 to 167 ms |
| Its CPU seconds in each 10 s | 20.0, 18.2, 20.6, 20.4 | 18.7, 20.3, 21.1, 21.0 |
| A lone sale, 4,000 a second: CPU seconds in each 10 s | 22.6, 22.3, 22.8, 23.5 | 19.9, 23.4, 23.3, 23.4 |

That suggests 2 to 3% more CPU time, but saturated cores hide part of any difference. The main job's full rate was not measured.

## Overlapping sales at 200,000 a second

The target is a p99 within 12 ms of the shared floor, so 161 ms for Tokyo with the leader in Virginia. One valid run of `overlap.yaml` had a median of 164 and a p99 of 177.
The simulator charges no CPU time, and at the same rate and shares gave 154 ms at the first percentile, a median of 158 and a p99 of 162.6.
So the path itself misses the target: the floor omits two fsyncs in series, the relay to the second gateway and up to 3 ms of jitter, and the intervals of four stages add a mean of 4 ms.
Real processes add 6 ms to the median and 14 to the p99. That part was not traced. Shorter intervals were not tried at this rate; at a low one, a quarter of the offer's interval gained nothing.

## The controller

The first formula predicted conditional commits everywhere, plus 6 ms of batching. A move to a lone sale then gained so little that it came late in the controller's own simulation:
after 2.8 s instead of under 2 s in the main job, and 1.5 instead of under 0.8 s in a surge. A lone sale's p99 needs the leader within 2.7 s.
So only the slowest of several sales uses the new formula. The predictions in `controller explain` are otherwise up to one commit too high for distant regions.

## Costs in availability

Writes lose nothing, as the leader's commit still follows. A leader read waits for an offered entry, so it waits for the next leader if that entry cannot be committed.
A gateway with a slow disk reads up to one commit later.

The rollback that remains outside the promises is now bounded for each replica that commits, and not for the leader alone. A gateway that fails right after its
commit, before its acknowledgement or a heartbeat leaves, has told no peer. The leader can then stay in contact with a fourth replica that never receives the entry.
Losing that write still takes the failure of all three holders, one of them by a rollback without evidence.

## Checks

`models/README.md` lists the cases and the switches. Nine planted bugs each fail a test of `ConditionalCommitTest`.
One campaign seed exposed a gap in a monitor, also without offers: a leader committed under a lower `w`, and was killed before any output but its stored commit position.
