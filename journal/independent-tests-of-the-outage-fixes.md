# Independent tests around the outage fixes

Six testers (models) worked on real processes, and wrote none of the code. One made the [audit at the peak](audit-at-the-peak.md). The other five shared 8 cores at a load average of 35 to 65, so their durations are no evidence. None had nine replicas, a power loss or a high rate.

No tester saw a lost or repeated write.

## Finds

| Commit | Aim | Finds |
|---|---|---|
| 575ea1f3 | The core, at up to 500,000 operations a second | HANG-706 |
| 575ea1f3 | Clients and gateways | OTHER-700, 701, WRONG-702, HANG-703, 704, CRASH-705 |
| 575ea1f3 | The operator's tools, and storage | CRASH-640, 641, OTHER-707 |
| ecb9c326 | The fixes of routes, the feed and the clients | WRONG-620; remainders of HANG-704 and WRONG-479 |
| 1a8e6a1e | The fixes of cold events and elections | HANG-642, OTHER-643 |
| b6c3a922 | The fixes of the edge and of slow witnesses | Slow downloads silenced all watchers; see [HANG-378](hang-378-watchers-delay-the-sale.md) |

Four of these were made by a fix: WRONG-620, HANG-642, OTHER-643 and the silent watchers. The tests of the fixes had passed in each case.

## Runs without a find

| Run | Size |
|---|---|
| Three replicas and two gateways, with flapping links, pauses, kills and drains, over all three Java transports | 10,666 orders and 43,000 seat updates |
| Heaps of 256 MiB and volumes of 400 MiB, with requests of the maximum size, kills, backups and rebuilds | 21 minutes, but only 8,000 answers and no spill |
| Flipped bits in snapshots and the feed, beside a pruning archive; an upgrade from 0.1.0 under load | 7 and 9 minutes |
| Five replicas, also mixed with 0.1.0, with chains of proxies, lossy links and fast clocks | 4,273 writes and 14,212 reads |
| Group limits against an exact model, with unequal heaps and faults | 8,208 writes |
| `witnessed-commit` with slow fsyncs, kills of all, a rollback, and 0.1.0 in between | One run each |

## Leads

- After a restart of all replicas with 30,000 TLS clients on saturated cores, 95% waited over 10 s, and `/livez` up to 8.8 s. One run.
- After an outage and an overload, the Java client held calls for two timeouts instead of one. One run.
- Some routes through a replica of 0.1.0 served no write for over 10 s.
- Single writes to groups on disk cost 1.7 to 1.9 times the CPU time of 0.1.0, before HANG-642's fix.
- Once each: `sunlog backup` exited at a busy replica instead of trying another; `recover --confirm` did not exit with 0, although the cluster had recovered; a restarted replica stayed unready for 120 s.
- By reading: waiting scheduled commands are proposed again without deduplication. Expiries and openings bypass `ColdWriteLimit`. A rebuild of the order index can load an event 8 times. After a GOAWAY, window updates are dropped, so a large response can stall until the close.

## Not tested

- Independently: the fixes of CRASH-358, 480 and 641, LOSS-313, HANG-367, 601 and 602, and OTHER-391.
- The pacing of resends after an outage, at the peak load.
- An S3 server, damaged index runs, the feed's age limit, and the maximum counts of codes and groups.
