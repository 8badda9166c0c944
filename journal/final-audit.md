# Final audit under load

An independent tester (a model) recorded what clients sent and got back from nine real replicas under faults, and checked the records with an extended copy of `tools/audit/load`.
The records show no lost write, no wrong answer and no unexpected exit. A restart of all replicas lowered the goodput for up to a minute (HANG-374).

## The records

The replicas, three gateways and the delay relay shared 16 cores of one virtual machine, and the clients had 4. Other loads ran on its other cores and its disk.
The load had 80% reads, and a quarter of the earlier audits' share of requests to large events and half their share to rarely used ones. Rates are averages over the faults, outages included.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit | adb2de5a | 778f47f1 | 778f47f1 |
| Heap, settings | 256 MiB | 512 MiB, TLS, leases | 256 MiB |
| Offered, a second | 50,000 | 52,000 | 52,000; 100,000 for 3.5 s |
| Answered, a second | 47,519 for 190 s | 41,477 for 169 s | 39,833 for 143 s, just under the 40,000 |
| Answered writes; reads | 2,325,155; 8,384,821 | 2,136,105; 6,508,380 | 1,897,562; 4,955,141 |
| Regional; lease reads | 157,062; 0 | 395,886; 5,216,214 | 31,170; 0 |
| Longest write gap with 7 replicas | 4.4 s | 4.3 s | 7.5 s |
| Steal time | 0.1% | 0.6% | 0.2% |
| Partitions of a grant's three witnesses | Three of 13 to 14.6 s, one with a witness's disk wiped | One of 13 s | One of 13 s |
| Other faults | One-way cuts, slow disks and a wipe at handoffs, quorum changes, grants and elections; SIGTERM; damage to a running replica's snapshot and feed; a chain of proxies; a rollback; a paused gateway; a killed archive writer | Slow disks and a kill at a handoff and a quorum change; a paused holder; a wipe of the leader's region; an isolated leader and a wipe of its successor; a kill of all, with seven restarted; a chain of proxies | A one-way cut at a handoff; a slow disk; a deleted `identity` and damaged feeds; overload with a wipe; cuts and caps of links; a kill of all with a damaged snapshot; a wipe during the recovery |

Each run began with planned changes at 4,000 requests a second, and ended with restores of the archive and of backups.
A rehearsal at a408132e (256 MiB, TLS, leases) had only 26,458 answers a second on cores that another load shared, and the same verdicts.

## Promises

"Held" means that no record contradicts it.

| Verdict | Promises |
|---|---|
| Held | Durability and linearizability, also across changes of leader, quorum and strategy (B1, B2, B5, B7, B8, B10, B11, D1, R1, R4). At most once, and no false failure (B3, O1, J1). Writes within 10 s (B4, A1, A4). Stale reads (R5). The inventory's results (I1 to I5, I8 to I13, I15, E1). No early expiry (I7). Named streams (F4) |
| Held in the part named | No voter on a wiped disk without the acknowledged writes (D2). Rejoining after damage (D4). Leases, with correct clocks (R2). Expiries and schedules not early, but lateness not measured (R3, I6, I14). Planned changes at the low rate only (A3, B6). The rate, with 30,000 sessions on few connections (B9). No valid request `invalid`, and no run after `session_expired` (O2). The feed's pages, and versions (F1 to F3, F6). Seat streams' contents (F5, J4). Gateways' answers (G1). Backups and restores by index (K1, K3, K5, K6). Roles, in run 2 (S1, G2). No exhausted heap (L1) |
| Broken | None |
| Not decided | How many results are kept (O3, N11). The checker reported `DROPPED_RESULT` 14, 3,353 and 310 times, and `WRONG_RESTORED_RESULT` 19 times in run 3, so its verdict is `FAILED`. Its limits of 120,000 and 240,000 results are a tester's estimates, as the manual gives bytes for small heaps. These resends were `session_expired`, an unknown outcome; at the live cluster after at least 50,000 later writes on 256 MiB and 100,000 on 512 MiB. All 79 results that run 3's restore did give were the logged ones |
| Not checked | B12, D3, D5 to D7, R6, A2, A5 to A9, C1 to C7, I16, E2 to E4, F7, F8, G3, J2, J3, J5 to J7, M1 to M4, K2, K4, U1 to U3, S2 to S5, L2 to L6, T1 to T4, Q1 to Q4. No run had power losses, clock faults, full volumes, retention or `recover` |

**After a kill of all replicas**, the restart took 8 to 12 s, which the write gaps exclude; from the kill, writes resumed through every replica within about 16 s. The cluster then answered 8,000 to 36,000 of 52,000 requests a second, for at least 30 s in run 2, and for 55 s in run 3, which wiped a replica meanwhile, and recovered by itself.
In run 2, 2.9 million attempts had no result in the 49 s after the restart. This fits HANG-374's "without spare cores", at a quarter of its rate; the cause was not examined.

## The checker

The check `STALE_FEED` works for feed version 2: it detected 337 of 337 last pages that were delayed by 5 s. The extended copy skipped it for version 1 (0 of 4), which probably explains the earlier miss; that record no longer exists.
With that corrected it detects 4 of 4, and all three runs had the correction. `tools/audit/load` reads only version 2.

Two other alterations, each of one observation, were missed once. `EARLY_EXPIRY` was detected when all expiries were altered. `STALE_SEAT_STREAM` was detected in 39 of 43 delayed streams; a delay is no violation if the event has not changed.
Run 1 detected the other alterations, except `ROLE`, which needs tokens and was detected in the rehearsal.

## 30,000 TLS connections

| Run | Unknown outcomes | Tokyo's requests while its replicas were down |
|---|---|---|
| Gateways over HTTP, 40,000 a second (the earlier tester) | 103,159 of 3,608,137 | 32,000 a second at 220 ms need 7,040 connections, of 6,000 |
| The same at 20,000 a second: a408132e, heaps of 768 MiB, steal 0.1% | 0 of 726,411; linearizable | 16,000 a second need about 3,550. The write p50 was 219 to 222 ms and the p99 229 to 241 ms |

In the second run the write outage was 0.58 s, the slowest write 1.0 s and the slowest `/livez` 1.28 s.
This supports the guess that the connections were too few. The lower rate also lowers the CPU load, and no run with fewer connections at that rate separates the two.

**Directly over gRPC**, at 778f47f1 with 40,000 a second, heaps of 1.5 GiB, 20 cores and 0.3% steal, and without other writes: 3,608,137 operations were linearizable, with none lost or unknown. So the earlier `FUTURE_READ` did not repeat.
The kills of Tokyo and Frankfurt stopped writes for 0.65 s and 0.44 s. The slowest `/livez` took 0.75 s.
The slowest write took 3.6 s, against the earlier 1.3 s on 32 cores. About 10 s after each region's restart, and just before the leader's return there, a second's p99 reached 3.0 to 3.4 s. Cold replicas on busy cores are a guess; B6 and A3 would be broken if the handoff is the cause.

## The earlier tester's results

- Three audits at 3eee700d and c225a990 answered 34,000 to 41,600 requests a second, with 5.3 million writes and 21.5 million reads, and no safety violation. That tester found HANG-820. Two write gaps are unattributed: 12.6 s, in which its client stalled, and 10.006 s.
- Soaks of 20 minutes at 3eee700d, on 256 MiB (242,357 answers, 16 spill files) and 5 GiB (5,113,259 answers, no spill), had no exit and no wrong answer.
- With 30,000 TLS connections and the selling region's replicas killed, the slowest write and `/livez` took 1.3 s and 0.14 s over gRPC, and 1.1 s and 0.78 s through gateways over gRPC.
- One `OutOfMemoryError`, while purchasing 485,000 holds on 256 MiB on starved cores, did not repeat.

## Leads

- The p99 of over 3 s after a region's restart with 30,000 gRPC connections.
- The minute of low goodput after a restart of all, on dedicated machines.
- Slow disks on six replicas, which preceded the earlier gap of 10.006 s, were not repeated.
- The rehearsal had two `session_expired` answers after fewer than 50,000 later writes, on 256 MiB. They were not examined.
