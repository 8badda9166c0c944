# Where the time goes

## Questions for separate machines
On one 32-core machine, nine replicas share a disk and a scheduler with the load generator and the delay relay. That leaves three questions open:

1. What does each machine do during the main job at full length, and what does a write wait for?
2. Do nine replicas of 4 cores hold `stampede.yaml` through the loss of a region and a power loss? A killed process keeps its page cache, so only a machine's power loss tests the fsyncs.
3. `surge.yaml` at a million operations a second collapsed, and `stampede.yaml` at 500,000 had a p99 of 623 ms. Both runs were void. Is the limit the generator, the relay or a replica's thread?

The smallest set-up that answers them has a machine for each replica and for each region's load process. This entry answers the first, and [the next](four-cores-at-the-limit.md) the others.

## Set-up
Fourteen AMD EPYC virtual machines in five sites: a replica on each of nine with 4 cores and 16 GiB, and a load process for each region, with 8 cores in the sales' regions and 4 elsewhere.
Default settings, `--insecure`, BBR, an MTU of 60,000, and `paired.yaml`'s round trips added to each packet. That network is imperfect in three ways:

- It delivers the round trips 2 to 3 ms short: 29.8, 17.4 and 73.6 ms from each sale's leader to its quorum. Inside a site it takes 1.8 ms at best and 2.4 at the median, instead of 1.
- Its tunnels run on the machines' cores, and use more CPU time than the replicas do.
- The hosts withheld 2 to 35% of the replicas' time (*steal*), which changed within minutes. Processors can differ by a factor of 2.

`tools/time-table` produced the tables, from a trace of each stage of a write, the kernel's counters and a CPU profile. These ran during the measurement; their cost was not measured apart.

## The main job
`follow-the-sun.yaml` at full length, on 13f822d0 with the trace. **One run**: valid, 21,721,811 operations, linearizable with 23 ms of clock offset allowed for, none unknown.

### Time against the limit
The load is open loop, so the job takes its scheduled 560 s on any system that keeps up; every phase answered its offered rate. What can be shortened is each request.
The *limit* of a sale's write is one round trip to the leader inside the site (1.8 ms), one from the leader to its second-nearest follower, and one fsync (0.35 ms), each at the fastest 1% that these machines showed.
A read without leases needs the same two round trips. `tools/latency_floor.py` gives 33, 21 and 77 ms for the topology file.

| Sale, ms | Limit | Settled writes: typical, slowest 1% | Whole sale | Settled home reads | All operations of all regions | Typical, slowest 1% over the limit |
|---|---|---|---|---|---|---|
| Tokyo | 32.0 | 42.0, 119.9 | 42.5, 146.2 | 41.2, 118.3 | 42.9, 258.8 | 1.31, **3.7** |
| Frankfurt | 19.6 | 21.7, 33.5 | 21.8, 36.6 | 21.8, 52.8 | 22.5, 258.6 | 1.11, 1.7 |
| Virginia | 75.8 | 79.8, 95.5 | 79.9, 104.6 | 80.8, 122.9 | 80.5, 205.1 | 1.05, 1.3 |

Typical is the p50, and the slowest 1% the p99. The p99 of all operations is a distant region's way to the leader and back.

### When the replicas reached each phase's state
Half is the fifth replica of nine, and 90% the eighth. A phase's last entry is the highest one in any log at its end. The clocks are aligned by the heartbeats' least delays, and each status is up to 10 ms old.

| Phase | State | Half, ms | 90% | Last | The last two |
|---|---|---|---|---|---|
| everyday | Applied its last entry, after its end | 55 | 125 | 140 | tokyo-2, seoul-1 |
| everyday | Followed london-2, after its start | 829 | 926 | 932 | tokyo-2, tokyo-1 |
| tokyo | Applied its last entry, after its end | 109 | 129 | 134 | frankfurt-1, frankfurt-2 |
| tokyo | Followed tokyo-2, after its start | 1767 | 1811 | 1814 | frankfurt-1, frankfurt-2 |
| frankfurt | Applied its last entry, after its end | 82 | 147 | 154 | tokyo-1, seoul-1 |
| frankfurt | Followed frankfurt-1, after its start | 1575 | 1678 | 1683 | tokyo-1, seoul-1 |
| virginia | Applied its last entry, after its end | 79 | 89 | 101 | virginia-1, seoul-1 |
| virginia | Followed virginia-2, after its start | 2404 | 2434 | 2450 | tokyo-2, seoul-1 |

The tail from 90% to the last is 3 to 16 ms. The leader's moves start 1.6 to 2.4 s into a sale, at the end of its 2 s ramp.

### What a write waits for
Means over the home region's settled writes, from one second in seven, ordered by their time inside the cluster. Clients send writes to a leader in their region, so under 1% passed another gateway; those are left out.

| Stage, mean ms | tokyo, fastest 1% | tokyo, all | tokyo, slowest 1% | frankfurt, fastest 1% | frankfurt, all | frankfurt, slowest 1% | virginia, fastest 1% | virginia, all | virginia, slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| At the leader, until sent to the deciding follower | 0.12 | 1.10 | 3.75 | 0.02 | 0.11 | 0.28 | 0.04 | 0.17 | 0.89 |
| Network, leader to that follower and back | 29.78 | 31.99 | 128.81 | 17.37 | 18.33 | 24.50 | 73.55 | 74.82 | 76.50 |
| At the follower, until its disk write starts | 0.03 | 0.91 | 0.93 | 0.01 | 0.08 | 0.49 | 0.01 | 0.09 | 1.33 |
| Its write and fsync | 0.55 | 5.83 | 17.94 | 0.33 | 0.80 | 4.29 | 0.36 | 0.74 | 4.86 |
| Until it acknowledges | 0.08 | 1.07 | 1.76 | 0.03 | 0.13 | 1.54 | 0.04 | 0.16 | 4.65 |
| At the gateway, until applied | 0.21 | 1.52 | 1.31 | 0.06 | 0.22 | 1.08 | 0.12 | 0.41 | 2.24 |
| Until the responses are encoded | 0.08 | 0.63 | 0.51 | 0.02 | 0.11 | 1.30 | 0.04 | 0.18 | 0.81 |
| Sum | 30.86 | 43.04 | 155.00 | 17.84 | 19.78 | 33.49 | 74.17 | 76.57 | 91.28 |
| Deciding follower | seoul-1, 99% | seoul-1, 81% | virginia-2, 70% | london-1, 65% | london-2, 53% | london-2, 44% | london-2, 53% | london-2, 58% | london-2, 45% |
| Writes followed | 1523 of 153570 | 152281 of 153570 | 1523 of 153570 | 1600 of 160539 | 159918 of 160539 | 1600 of 160539 | 1524 of 153864 | 152395 of 153864 | 1524 of 153864 |

The rest of a typical write, about 2 to 3 ms, is the client's round trip, its wait in the leader's socket and the generator.

### What the machines did
Percent of each machine's cores during each settled sale, which is all but 0.1% of the time up to the 90% above. The first four columns are the process, divided by its profile: *sockets* is sending and receiving, and *files* the CPU time of disk calls.
*Disk busy* is the share of the time with a request in flight. The busiest thread is the protocol thread, or a load process's event loop, in percent of one core.

| Sale | Machine | Computing | Sockets | Files | Wake-ups | Tunnels and the rest | Steal | Idle | Disk busy | Mbit/s sent | Busiest thread: running + runnable |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Tokyo | frankfurt-1 | 5 | 1 | 0 | 1 | 12 | 2 | 79 | 5 | 10 | 21 + 1 |
| Tokyo | frankfurt-2 | 6 | 1 | 0 | 1 | 12 | 5 | 75 | 7 | 9 | 24 + 1 |
| Tokyo | load-tokyo | 5 | 2 | 0 | 1 | 4 | 5 | 83 | 0 | 41 | 52 + 0 |
| Tokyo | london-1 | 7 | 1 | 0 | 1 | 15 | 8 | 68 | 7 | 10 | 27 + 3 |
| Tokyo | london-2 | 6 | 1 | 0 | 1 | 11 | 5 | 76 | 7 | 9 | 22 + 5 |
| Tokyo | seoul-1 | 7 | 2 | 2 | 2 | 16 | 12 | 58 | 32 | 11 | 29 + 5 |
| Tokyo | tokyo-1 | 12 | 2 | 1 | 2 | 15 | 35 | 44 | 39 | 16 | 33 + 18 |
| Tokyo | tokyo-2 | 22 | 2 | 1 | 3 | 29 | 4 | 36 | 18 | 58 | 44 + 29 |
| Tokyo | virginia-1 | 8 | 1 | 1 | 2 | 14 | 17 | 57 | 18 | 9 | 29 + 4 |
| Tokyo | virginia-2 | 8 | 1 | 1 | 1 | 13 | 3 | 73 | 10 | 9 | 29 + 1 |
| Frankfurt | frankfurt-1 | 12 | 2 | 1 | 1 | 28 | 3 | 50 | 12 | 57 | 52 + 13 |
| Frankfurt | frankfurt-2 | 10 | 2 | 1 | 2 | 20 | 19 | 45 | 26 | 22 | 44 + 10 |
| Frankfurt | load-frankfurt | 5 | 2 | 0 | 1 | 6 | 4 | 81 | 0 | 35 | 58 + 0 |
| Frankfurt | london-1 | 6 | 2 | 2 | 2 | 20 | 11 | 56 | 43 | 11 | 30 + 6 |
| Frankfurt | london-2 | 6 | 2 | 2 | 2 | 17 | 10 | 61 | 38 | 11 | 29 + 5 |
| Frankfurt | seoul-1 | 7 | 1 | 1 | 1 | 14 | 10 | 66 | 10 | 10 | 28 + 3 |
| Frankfurt | tokyo-1 | 6 | 1 | 1 | 1 | 12 | 14 | 68 | 13 | 9 | 26 + 6 |
| Frankfurt | tokyo-2 | 12 | 1 | 1 | 2 | 18 | 5 | 60 | 12 | 17 | 43 + 5 |
| Frankfurt | virginia-1 | 7 | 1 | 1 | 2 | 14 | 16 | 59 | 17 | 9 | 29 + 4 |
| Frankfurt | virginia-2 | 6 | 1 | 1 | 1 | 12 | 6 | 74 | 10 | 9 | 25 + 1 |
| Virginia | frankfurt-1 | 5 | 1 | 1 | 1 | 13 | 3 | 76 | 12 | 10 | 20 + 1 |
| Virginia | frankfurt-2 | 6 | 1 | 1 | 1 | 13 | 10 | 68 | 19 | 9 | 26 + 2 |
| Virginia | load-virginia | 4 | 2 | 0 | 1 | 6 | 8 | 78 | 0 | 33 | 52 + 0 |
| Virginia | london-1 | 7 | 2 | 2 | 2 | 20 | 13 | 54 | 37 | 11 | 33 + 7 |
| Virginia | london-2 | 6 | 1 | 2 | 2 | 16 | 6 | 65 | 31 | 11 | 29 + 4 |
| Virginia | seoul-1 | 7 | 1 | 1 | 1 | 13 | 10 | 67 | 9 | 10 | 27 + 2 |
| Virginia | tokyo-1 | 7 | 1 | 1 | 1 | 13 | 18 | 64 | 14 | 9 | 30 + 5 |
| Virginia | tokyo-2 | 11 | 2 | 1 | 2 | 16 | 10 | 58 | 12 | 16 | 36 + 4 |
| Virginia | virginia-1 | 10 | 2 | 1 | 2 | 18 | 25 | 41 | 27 | 18 | 42 + 10 |
| Virginia | virginia-2 | 14 | 2 | 1 | 1 | 26 | 8 | 45 | 15 | 56 | 59 + 14 |

The replicas used 4.4 cores together, or **111 CPU s for each million operations**, against a target of 70. The protocol threads have 65% of that, and the log threads 9%.

### Why the last were last
- **Replicas: distance.** The last two to reach a state are among the farthest from the leader, except in the last row but one, where virginia-1 had 25% steal. They wait for the network, and have no more work.
- **Typical writes wait for others:** 93% and 98% of their time in Frankfurt and Virginia is the round trip to the quorum, and all the stages in the replicas add 1.5 and 1.8 ms. No replica uses over 28% of its machine.
- **Tokyo's slowest writes: a slower machine in a quorum without a spare.** Its commit needs both tokyo-1 and seoul-1, which had 35% and 12% steal. Whenever either stalled, the write waited for it, or for Virginia at 148 ms: Virginia decided 70% of the slowest 1%.
  Frankfurt has three followers within 20 ms for two acknowledgements, so the same kind of stall (19% steal on frankfurt-2) costs it little. No protocol removes this with `w` = 3; a third replica near Tokyo would.
- **The other sales' slowest writes** have a slow fsync (4 to 5 ms instead of 0.8), or a thread that waited for a core.

So at this rate the machines mostly wait, for a round trip that the fault tolerance requires. The typical write is within 1.05 to 1.3 times the limit, and the speed work went to the higher rates below.

## After the changes
The same job on a2e208a0, after [the changes for higher rates](four-cores-at-the-limit.md), on other machines. **One run**, linearizable with 10 ms of clock offset allowed for, and with no unknown outcome.
It is **void**: the generator's p99 lateness was 5 ms, and Tokyo's load machine had 15% steal. These machines' round trips were 1.6 to 2 ms longer between sites, and 1.4 ms at best inside one.

| Sale, ms | Limit | Settled writes: typical, slowest 1% | Whole sale | Settled home reads | All operations of all regions | Typical, slowest 1% over the limit |
|---|---|---|---|---|---|---|
| Tokyo | 33.3 | 39.3, 63.3 | 39.4, 66.1 | 36.9, 59.9 | 38.0, 244.6 | 1.18, 1.9 |
| Frankfurt | 21.1 | 25.5, 46.6 | 25.6, 50.1 | 25.2, 49.7 | 26.8, 258.0 | 1.21, **2.2** |
| Virginia | 77.0 | 80.1, 93.5 | 80.1, 95.8 | 80.3, 91.0 | 80.3, 197.0 | 1.04, 1.2 |

| Phase | State | Half, ms | 90% | Last | The last two |
|---|---|---|---|---|---|
| everyday | Applied its last entry, after its end | 91 | 97 | 107 | tokyo-1, seoul-1 |
| tokyo | Applied its last entry, after its end | 95 | 135 | 137 | frankfurt-1, frankfurt-2 |
| tokyo | Followed a leader in tokyo, after its start | 1861 | 1903 | 1906 | frankfurt-1, frankfurt-2 |
| frankfurt | Applied its last entry, after its end | 70 | 135 | 146 | tokyo-1, seoul-1 |
| frankfurt | Followed a leader in frankfurt, after its start | 1644 | 1732 | 1748 | tokyo-1, seoul-1 |
| virginia | Applied its last entry, after its end | 88 | 101 | 114 | tokyo-1, seoul-1 |
| virginia | Followed a leader in virginia, after its start | 1532 | 1566 | 1577 | tokyo-2, seoul-1 |

| Stage, mean ms | tokyo, fastest 1% | tokyo, all | tokyo, slowest 1% | frankfurt, fastest 1% | frankfurt, all | frankfurt, slowest 1% | virginia, fastest 1% | virginia, all | virginia, slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| At the gateway, until proposed | 0.00 | 0.00 | 0.05 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Network, gateway to leader and back | 0.00 | 0.13 | 1.77 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| At the leader, until sent to the deciding follower | 0.05 | 0.27 | 2.65 | 0.02 | 0.14 | 0.13 | 0.04 | 0.24 | 1.00 |
| Network, leader to that follower and back | 31.58 | 33.10 | 40.09 | 19.35 | 21.77 | 30.13 | 75.22 | 76.36 | 80.98 |
| At the follower, until its disk write starts | 0.02 | 0.08 | 0.17 | 0.02 | 0.15 | 0.56 | 0.01 | 0.04 | 0.04 |
| Its write and fsync | 0.50 | 1.08 | 1.58 | 0.42 | 1.88 | 10.94 | 0.35 | 0.57 | 0.77 |
| Until it acknowledges | 0.07 | 0.20 | 0.26 | 0.06 | 0.39 | 2.20 | 0.05 | 0.09 | 0.10 |
| At the leader, until it announces the commit | 0.00 | 0.01 | 0.30 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| At the gateway, until applied | 0.11 | 0.48 | 2.21 | 0.06 | 0.39 | 0.45 | 0.10 | 0.44 | 2.99 |
| Until the responses are encoded | 0.05 | 0.25 | 1.75 | 0.02 | 0.22 | 0.68 | 0.04 | 0.23 | 1.63 |
| Sum | 32.38 | 35.61 | 50.83 | 19.94 | 24.93 | 45.10 | 75.80 | 77.96 | 87.51 |
| Deciding follower | seoul-1, 100% | seoul-1, 100% | seoul-1, 100% | london-2, 95% | london-2, 64% | london-1, 55% | london-1, 100% | london-1, 77% | london-1, 68% |
| Writes followed | 1592 of 160406 | 159172 of 160406 | 1592 of 160406 | 1528 of 153506 | 152726 of 153506 | 1528 of 153506 | 1526 of 154042 | 152562 of 154042 | 1526 of 154042 |

| Sale | Machine | Computing | Sockets | Files | Wake-ups | Tunnels and the rest | Steal | Idle | Disk busy | Mbit/s sent | Busiest thread: running + runnable |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Tokyo | frankfurt-1 | 8 | 1 | 1 | 1 | 15 | 0 | 73 | 9 | 10 | 31 + 2 |
| Tokyo | frankfurt-2 | 4 | 1 | 0 | 1 | 10 | 0 | 83 | 5 | 9 | 17 + 1 |
| Tokyo | load-tokyo | 6 | 2 | 0 | 1 | 8 | 15 | 67 | 0 | 41 | 55 + 1 |
| Tokyo | london-1 | 8 | 2 | 1 | 2 | 15 | 32 | 40 | 26 | 9 | 30 + 9 |
| Tokyo | london-2 | 6 | 1 | 1 | 1 | 14 | 7 | 69 | 10 | 10 | 26 + 3 |
| Tokyo | seoul-1 | 9 | 2 | 2 | 2 | 20 | 8 | 55 | 39 | 12 | 36 + 7 |
| Tokyo | tokyo-1 | 12 | 2 | 1 | 2 | 19 | 2 | 60 | 13 | 32 | 48 + 6 |
| Tokyo | tokyo-2 | 15 | 2 | 1 | 2 | 27 | 4 | 45 | 17 | 44 | 54 + 17 |
| Tokyo | virginia-1 | 9 | 1 | 1 | 1 | 17 | 2 | 68 | 12 | 9 | 33 + 3 |
| Tokyo | virginia-2 | 7 | 1 | 1 | 1 | 11 | 3 | 77 | 9 | 9 | 24 + 1 |
| Frankfurt | frankfurt-1 | 13 | 2 | 1 | 2 | 28 | 1 | 52 | 15 | 31 | 52 + 12 |
| Frankfurt | frankfurt-2 | 13 | 2 | 1 | 2 | 27 | 8 | 45 | 17 | 46 | 55 + 13 |
| Frankfurt | load-frankfurt | 5 | 2 | 0 | 1 | 6 | 2 | 84 | 0 | 35 | 58 + 0 |
| Frankfurt | london-1 | 8 | 2 | 2 | 2 | 19 | 31 | 35 | 49 | 10 | 34 + 13 |
| Frankfurt | london-2 | 5 | 2 | 2 | 2 | 18 | 26 | 44 | 46 | 11 | 26 + 9 |
| Frankfurt | seoul-1 | 7 | 1 | 1 | 1 | 14 | 6 | 70 | 9 | 11 | 30 + 2 |
| Frankfurt | tokyo-1 | 8 | 1 | 1 | 1 | 12 | 0 | 77 | 6 | 15 | 28 + 1 |
| Frankfurt | tokyo-2 | 8 | 2 | 1 | 1 | 16 | 17 | 55 | 15 | 9 | 33 + 4 |
| Frankfurt | virginia-1 | 5 | 1 | 1 | 1 | 12 | 2 | 78 | 10 | 8 | 21 + 1 |
| Frankfurt | virginia-2 | 6 | 1 | 1 | 1 | 11 | 4 | 77 | 9 | 8 | 24 + 1 |
| Virginia | frankfurt-1 | 9 | 2 | 1 | 2 | 18 | 6 | 63 | 20 | 10 | 37 + 3 |
| Virginia | frankfurt-2 | 9 | 1 | 1 | 1 | 16 | 8 | 62 | 20 | 10 | 36 + 3 |
| Virginia | load-virginia | 5 | 2 | 0 | 1 | 6 | 4 | 80 | 0 | 35 | 60 + 0 |
| Virginia | london-1 | 6 | 1 | 2 | 2 | 19 | 3 | 66 | 29 | 11 | 29 + 4 |
| Virginia | london-2 | 7 | 2 | 2 | 2 | 20 | 14 | 51 | 40 | 12 | 34 + 7 |
| Virginia | seoul-1 | 8 | 1 | 1 | 1 | 15 | 9 | 64 | 12 | 10 | 35 + 2 |
| Virginia | tokyo-1 | 7 | 1 | 1 | 1 | 11 | 0 | 78 | 6 | 17 | 26 + 1 |
| Virginia | tokyo-2 | 7 | 1 | 1 | 1 | 13 | 6 | 71 | 10 | 9 | 29 + 2 |
| Virginia | virginia-1 | 14 | 2 | 1 | 2 | 32 | 3 | 43 | 13 | 52 | 56 + 20 |
| Virginia | virginia-2 | 10 | 2 | 1 | 2 | 20 | 5 | 60 | 14 | 23 | 45 + 6 |

The tail moved with the steal, and not with the code. Tokyo's quorum had at most 8% this time, and Virginia decided none of its commits. Both of London's replicas had 26 to 31% during Frankfurt's sale, whose slowest writes waited 11 ms for their fsync.

The replicas took **112 CPU s per million**. The first run's profile shows no large item:

| Percent of all replicas' CPU time | |
|---|---|
| Protocol thread: client connections, with parsing and encoding | 14 |
| Applying writes and answering queries | 12 |
| Writing to peers; reading and handling their messages | 9; 8 |
| Its other work, with epoll and the sockets' reads | 26 |
| Log threads | 9 |
| Client loops on their own threads | 6 |
| The feed, its compression, the commit position and maintenance | 7 |
| Compilers, the collector and the rest | 9 |

The largest avoidable parts are allocating lambdas (2% in all, none above 0.3%), building the status (1.2%), reading `TCP_INFO` (1%) and the trace itself (0.5%). Removing all of them would not come near the target of 70.
