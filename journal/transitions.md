# Moves and failovers

## Method
Each cause was first isolated in the simulator, with the shares of `follow-the-sun.yaml` at 4,000 or 8,000
operations a second. The simulator has no CPU time, so what remained on real processes was cold code or load.
Real figures are from one run each at 40,000 a second, with sales of 15 s and the full ramps of 2 s, on 22
cores beside builds. All of those runs but one were void, as the generator or the relay was late.

## The worst second
The guess in [leases.md](leases.md), a grant to the previous hot region, was wrong. The slowest 1% were all
Frankfurt's writes to Frankfurt's sale, which was rightly granted to Frankfurt shortly before the move. For
one round trip, its gateways had not heard of the grant. The leader in Tokyo sent their writes back to the
holder, so each took 2 x 225 + 33 ms. That was 3.4% of a second's operations.

| Option | Verdict |
|---|---|
| No grant while a move is likely | Not built. It leaves the same spike where no move follows, as with two sales |
| A budget of returned writes for each second | Not built. By calculation it delays the grant of a second sale by 5 s |
| The gateway resends to the holder when it sees the grant | Not built. It halves the mean detour and leaves the longest |
| A grant is inactive until its first intent, or an activation entry (chosen) | No write of the holder's own gateway returns. Local reads start one round trip later |

| Worst second's p99, ms | Before | After |
|---|---|---|
| Simulator, ramps of 2 s and of 0.3 s | 504, 509 | 273, 273 |
| Real processes, with the warm-up below | 508 | 297 |

The settled means were 28.1, 23.7 and 32.6 ms before, and 26.9, 23.7 and 32.4 after. This departs from the
first design, in which the grant's own entry starts both rules. The safety argument is the same, with the
activation in that entry's role.

## The gap at a handoff
The target hears the old leader's last commit one old commit time after the takeover, and makes its own first
one new commit time after it. Unless answers are held back on purpose, the gap is at least the difference.

| Gap in the new hot region, ms | London to Tokyo | Tokyo to Frankfurt | Frankfurt to Virginia |
|---|---|---|---|
| Bound | 33 - 21 = 12 | 0 | 77 - 21 = 56 |
| Simulator, before and after | under 20 | under 20 | 58 |
| Real, before | 135 | 95 | 131 |
| Real, after | 28 | 39 | 78 |

The protocol was at the bound already. The excess was class loading and linking at a process's first takeover.
`LeaderWarmUp` now runs that code once at the start, for at most 0.9 s of CPU time on its own thread.

Two smaller changes:
- The target ignored its predecessor's commits. The region's gap hid that, as the other gateway accepted them.
- Decoding the controller's state took 1.9 ms in the interpreter, and takes 0.3 ms after 300 repetitions in
  the warm-up. That came after the run above.

In another run, the takeover's step took 9 to 15 ms under load and 2 ms without, and some of the next flushes
5 to 16 ms. Uncompiled code and the busy machine were not separated.

## A killed leader
| Cause | Change | Gain |
|---|---|---|
| The pre-vote began when the leases had expired | It runs during their last 0.3 s | Simulated outage: from 1.61-1.81 s to 1.39-1.51 s. The bound is a lease, a vote and a commit: 1.37 s |
| Seoul usually wins, and led for 1.5 s more; or for good, once both Tokyo replicas had failed within 20 s | An election's winner is replaced after 0.15 s of a large gain, by a replica of the former leader's region that was healthy at the election | The move starts 0.4 s after the election |
| `w` rose to 4, which cost nothing until the replica returned | No raise in the first 20 s of an outage | 1.35 s in the simulator |
| A gateway sent its whole queue to up to five proxies in turn, on outdated heartbeats | A proxy must have heard the leader later than the gateway | No proxying in three real kills. Latency not separated |
| Clients left for distant gateways whose status was up to 500 ms old | They need a later status | Found by reading; not separated |
| A restarted replica got half of its region's load at once | Its share rises over 5 s | Seconds with a hot write p99 over 150 ms after its return: from 2 to 0 or 1, in few samples |

| Real processes, s after the kill | Before, 4 kills | After, 3 kills |
|---|---|---|
| Write outage | 1.8 to 2.0 | 1.5 to 1.9 |
| Tokyo's write p99 at the survivors' floor of 149 ms | 3 to 5, or never in two | 2.8, 7.9, 2.9 |
| The p99 of all operations near its floor among the survivors, 373 ms | 1.9, 4.9, or never in two | 1.8, 2.9, 1.9 |
| The p99 of all operations at its original level | 7.9 to 8.9 | 7.8 to 7.9 |

The last row is 4 s of downtime, 3 s of process start and 0.3 to 0.9 s of connecting and vouching.

Wrong at first: the winner's replacement had to be healthy for 3 s. A slow restart missed that in two of three kills.
It could also be in any region. On a starved machine, with the relay 14 ms late, the leader then went from Seoul to
London during Tokyo's sale, probably because clients had moved there. That run's outages were 2.7, 1.7 and 1.5 s,
and its p99 never reached the floor.

Not built: sending the leader's neighbour every batch, so that it wins. That costs wake-ups all the time to save
0.4 s at a failover. The price is that a distant follower sometimes has the last batch. Frankfurt and Virginia each won one of ten
real elections. The first is the 1.9 s and the second figure of each row.

## Announced moves
In the simulator the target takes over 50 to 150 ms before the opening. The leader counted the delay from its own
receipt, up to 120 ms after the gateway's, and now gets it less that time. The benchmark also dates a move by when it
sees the commit, up to 0.1 s late. Not measured again on real processes.

## Who succeeds a killed leader
A distant follower won for two reasons. Equal logs were ranked by replica index, which only happens to favour Tokyo's neighbours.
Under load, a distant follower's batch could also hold entries that pacing had not yet sent to the deciding follower.

Distant winners in 30 simulated kills, and the mean write outage in ms:

| Leader, writes a second | Before | Equal logs ranked by distance to the last leader | And no batch ahead of the nearest quorum |
|---|---|---|---|
| Frankfurt, 20 | 30; 1,703 | 0; 1,253 | 0; 1,253 |
| Virginia, 20 | 30; 1,560 | 0; 1,224 | 0; 1,224 |
| Tokyo, 10,000 | 8; 1,519 | 8; 1,515 | 0; 1,484 |
| Frankfurt, 10,000 | 6; 1,361 | 4; 1,330 | 0; 1,281 |
| Virginia, 10,000 | 10; 1,422 | 9; 1,409 | 0; 1,376 |

Each replica reports its own distance in its heartbeats. Deriving it from the leader's last heartbeat needs no field, but replicas
could then disagree on who starts first. The second change shortens a batch and adds none, unlike the option rejected above.

Two tests had relied on the winner. `DisasterRecoveryTest` now expects Virginia, the nearest survivor. In `ReplayTest` the slow replica
won only on most seeds (the earlier code fails with seed 18), so the test now drops other campaigns until it has won.
