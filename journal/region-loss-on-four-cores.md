# The loss of a region on machines of 4 cores

## Questions for separate machines
[The last runs](four-cores-at-the-limit.md) left two questions that one 32-core machine cannot answer. Its relay hides congestion windows, and it cannot give nine replicas 4 or 8 cores each.

1. When the leader's region is silently lost during `stampede.yaml`, why do writes stop for up to 1.4 s, and why do outcomes become unknown?
2. Do nine replicas of 8 cores carry a million operations a second, and if not, what is the highest rate and the limit?

The smallest set-up has a machine for each replica and for each region's load.
This entry answers the first, and [the next](a-million-on-eight-cores.md) the second.

## Set-up
The machines are [as before](where-the-time-goes.md#set-up), with `tcp_rmem` and `tcp_wmem` up to 64 MiB. Each sale's region is lost 5 s after its opening, for 8 s.
Its two replicas drop all packets to other machines at the same instant. In Tokyo and Virginia they are also killed, and restart without their watermarks. Unsynced writes survive, so this tests speed only.

A *gap* is the home region's longest time without an acknowledged write, and triples are Tokyo, Frankfurt and Virginia. Every run has 15.1 million operations.
**All 14 histories were linearizable, with no lost or repeated write**, allowing for 9 to 38 ms of clock offset. The generators ran several ms late, so latencies below 10 ms mean nothing here.

## Result
Alternating runs on the same machines, with the same new seed in each pair. *Steal* is the highest on the replicas that take over, in the 4 s after each loss.

| Commit | Unknown | Gaps, s | Slowest write, s | Steal, % |
|---|---|---|---|---|
| Target | 0 | 0.85, 0.70, 0.75 | | |
| Limit | 0 | 0.72, 0.61, 0.59 | | |
| 4cc1d4d1 | **0** | 0.98, 0.65, 0.93 | 2.0, 1.0, 1.2 | 4, 5, 11 |
| | **0** | 0.86, 0.68, 0.83 | 1.3, 1.1, 2.6 | 5, 13, 49 |
| | **0** | 0.85, 0.74, 0.71 | 1.8, 1.9, 1.7 | 6, 39, 27 |
| 1b393998 | 233,910 | 1.12, 1.83, 0.86 | 7.9, 2.4, 2.0 | 23, 7, 54 |
| | 0 | 1.32, 1.82, 0.78 | 2.8, 3.1, 1.5 | 4, 37, 1 |
| | 160,993 | 1.20, 0.89, 0.74 | 3.6, 1.3, 2.9 | 2, 6, 5 |

**No outcome is unknown. The median gaps, 0.86, 0.68 and 0.83 s, meet the target only in Frankfurt**, and four of the nine do. Virginia's is no better than the old 0.78.
4cc1d4d1 also has other changes, to the CPU cost and to [a region's return](restart-under-load.md). The limit is the earliest election seen (0.53 s), the winner's round trip to its quorum, and the way to the clients.

## Where the time went
From a traced run of 4ffb140a, in seconds after the loss:

| Step | Tokyo | Frankfurt | Virginia |
|---|---|---|---|
| The election is won | 0.55 | 0.56 | 0.55 |
| The winner has applied its first entry | 0.78 | 0.68 | 0.60 |
| The home region's first requests reach it | 0.8, and two of three clients' at 1.2 | 1.6 | 1.8 |
| Its gap ends | 1.17 | 1.76 | 1.88 |

**The election was on time, and the cluster then waited for the clients.** There were five causes.

| Cause | Evidence | Change |
|---|---|---|
| A silent gateway's connection fills, and after 500 ms the client refuses requests itself. That counted as an overload, which adds 1 s to the liveness timeout and empties the retry budget | London stayed idle for 1 s. 64,000 outcomes in that second had the client's own message | A refusal at a gateway that has been silent for 300 ms is no overload |
| The client moved after 500 ms at best, and its requests need another 100 ms in a cold connection | 20 ms to abandon them, and receive windows of 61 KB | It moves after 300 ms if the next gateway suspects the leader, or has a later term. The status has the new field `suspects_leader` |
| Most replicas are `lagging` for a moment in a new term, so clients skipped Seoul for one whose last status was ready | Two of three connections to Seoul carried only probes until 1.1 s | A nearer gateway keeps its requests for 1 s in a new term |
| The backlog takes 1 to 4 s to drain, and the budget covers less than 1 s of refusals | 222,000 unknown in a run with only the replicas' changes | For one timeout, the client holds what the next region has no room for |
| A new leader filled each connection up to its congestion window, although the receive window was 60 to 80 KB | 385 KB unsent in one socket. Europe applied its first entry at 1.19 s, and at 0.89 s with the change | `TcpState` subtracts unsent bytes, and applies the receive window |

The last needs large packets: with an MTU of 1,500, the initial congestion window is the smaller. `SO_RCVLOWAT` [was meant to open that window](independent-check.md), and did not on these machines.

One run also had 5,000 unknown outcomes in Europe after Tokyo's loss, with refusals by gateways that had little load. Their first answers, those to the old term's entries, were followed by a gap of 480 ms.
`OverloadDetector` takes such a rate for the capacity, and now ignores the first second of a term. That cause is inferred, and reproduced only in a unit test.

### Each change
One run in each row, on three sets of machines. The first client prototype, which was not kept, had no `suspects_leader`, and sent the moved requests through `RecoveryWindow` from 1,024 on.

| Code | Unknown | Gaps, s | Other regions' longest gap without Tokyo | Highest steal, % |
|---|---|---|---|---|
| 4ffb140a, traced | 177,789 | 1.17, 1.76, 1.88 | 1.05 | 22 |
| 4ffb140a | 5,091 | 1.04, 1.82, 0.80 | 1.03 | 17 |
| With the replicas' two changes | 222,013 | 0.86, 0.86, 0.92 | 0.82 | 41 |
| With the prototype | 98,802, all after Frankfurt's return | 1.20, 0.81, 0.81 | 1.09 | 30 |
| With both, traced | 0 | 0.87, 0.75, 1.24 | 0.75 | 15 |
| The same, with a larger first window | 0 | 0.90, 0.81, 0.97 | 0.76 | 19 |
| The chosen design, traced | 0 | 0.92, 0.74, 0.85 | 1.90 | 8 |
| The chosen design | 0 | 0.80, 0.67, 0.71 | 0.79 | 20 |

So the replicas' changes shorten Tokyo's gap, and the client's end the unknown outcomes and Frankfurt's extra second. The client's changes were not measured apart on machines; each has a test in `RegionLossTest` that fails on the earlier code.

- The prototype's 1.24 s came from its order. The leader's neighbor holds only reads, and all of them went first. Retries that are due together now go oldest first.
- Its small first window made writes take 1.18 s at 2 s after Tokyo's loss, against 0.42 with the larger one. The window now applies only after the first refusal.
- The 1.90 s were those of Seoul's own clients, while that replica stalled for 437 ms under Tokyo's backlog. The stall is unexplained. A later term now counts as no evidence against its own leader.

### Rejected without a run
| Option | Reason |
|---|---|
| Leave a silent region after 300 ms without evidence | A pause of its hosts would send everything to another region |
| Probe the next gateway every 25 ms | 30,000 clients would send it 1.2 million probes a second |
| Report `no_leader` from the suspicion on | Load balancers would remove all replicas in each election |

The wrong guess was that Seoul's four cores cause the gap. They decide only how long the backlog lasts.

## Where the time goes now
The second run of 4cc1d4d1. All phases answered their 200,000 requests a second. The openings' writes, which include the loss, took 236, 100 and 158 ms at the median, and 1,069, 760 and 1,904 at p99.
In the traced run without Virginia, half of the seven survivors had applied a new entry after 663 ms, six after 757, and Seoul, the farthest, after 765.

Percent of each machine in the 3 s after the loss. Threads are in cores, running + runnable.

| Loss | Machine | Replica | Tunnels and the rest | Steal | Idle | Disk busy | Mbit/s sent | Client loops | Protocol | Execution | Optimizing compiler |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Tokyo | seoul-1 | 57 | 19 | 5 | 17 | 11 | 293 | 0.48 + 1.58 | 0.33 + 0.42 | 0.21 + 0.26 | 0.52 + 1.09 |
| Tokyo | virginia-1 | 24 | 21 | 1 | 52 | 11 | 34 | 0.04 + 0.04 | 0.28 + 0.10 | 0.12 + 0.04 | 0.25 + 0.06 |
| Frankfurt | london-1 | 40 | 27 | 2 | 30 | 11 | 411 | 0.42 + 0.83 | 0.33 + 0.38 | 0.27 + 0.22 | 0.13 + 0.17 |
| Virginia | london-1 | 33 | 9 | 45 | 12 | 38 | 324 | 0.42 + 0.73 | 0.27 + 0.32 | 0.25 + 0.23 | 0.07 + 0.08 |

## What stands in the way
| Obstacle | Measurement | Next step |
|---|---|---|
| Seoul leads for the first time, with cold code, and reads the backlog at once | It won at 0.54 s, applied at 0.79, and Tokyo's first answer came at 0.92. Its compilers use 0.7 cores | Compile the leader's code in advance |
| A late election | 0.65 s in the run with 0.98, in which Tokyo's replicas had 32 and 43% steal. Stalls lengthen the silence timeout by design | None |
| Virginia's clients are 76 ms from the next gateway, so each probe and each step of a cold connection costs that | In the traced run their requests arrived at 0.65 s, not the expected 0.45 | Keep that connection's windows open |

The hold has a cost: for 15 s after a region's loss, a real overload of the next region shows as latency instead of `overloaded`.
