# A million operations a second on machines of 8 cores

## Set-up
This answers [the second question](region-loss-on-four-cores.md#questions-for-separate-machines), with the same network. The target is a settled write p99 of at most 46 ms, which is Frankfurt's floor + 25, and no unknown outcome.

Nine replicas have 8 cores each. The workload is `surge.yaml` with only Frankfurt's sale. Two independent benchmarks each send half of the rate, to half as many events, and Frankfurt has a load machine for each. Those were 44 to 80% idle.
**Each row is one run, and void**: some generator was 3 to 30 ms late at p99. Both histories of each were linearizable, with no lost or repeated write, allowing for 26 to 42 ms of clock offset.

## Result
Latencies are the worse benchmark's settled sale writes, in ms, and the limit is the floor of 21. CPU is the replicas' seconds for each million offered operations. Steal is that of Frankfurt's and London's replicas; frankfurt-2 led.

| Operations a second | Commit | Unknown | p50 | p99 | CPU | Steal, % | Leader's execution thread: running + runnable |
|---|---|---|---|---|---|---|---|
| 500,000 | 1b393998 | 0 | 35 | 64 | 25.6 | 50, 3, 5, 32 | 0.44 + 0.09 |
| | 4cc1d4d1 | 0 | 29 | 90 | 21.8 | 5, 8, 2, 11 | 0.37 + 0.06 |
| 700,000 | 1b393998 | 0 | 37 | 80 | 21.3 | 16, 11, 4, 36 | 0.57 + 0.19 |
| | 4cc1d4d1 | 0 | 31 | 55 | 19.1 | 9, 3, 18, 10 | 0.44 + 0.06 |
| 850,000 | 4cc1d4d1 | 0 | 34 | 104 | 16.8 | 9, 5, 1, 34 | 0.49 + 0.14 |
| 1,000,000 | 1b393998 | 5,528,618, or 17% | 760 | Timeout | 19.5 | 11, 9, 3, 13 | 0.76 + 0.15 |
| | 4cc1d4d1 | 1,821,807, or 5.7% | 261 | Timeout | 18.6 | 30, 2, 10, 6 | 0.64 + 0.25 |
| | 4cc1d4d1, profiled | 3,798,153, or 12% | 767 | Timeout | 18.7 | 12, 3, 19, 12 | 0.72 + 0.17 |

**The target is missed.** The highest rate without an unknown outcome was 850,000; 1b393998 was not run at that rate. No rate met the p99, which did not follow the rate: the best was 55 ms at 700,000.

## Where the time goes
The settled 20 s of the unprofiled run at a million, in percent of each machine. Threads are in cores, running + runnable. The stages of a write and the replicas' arrival times were not traced.

| Machine | Replica | Tunnels and the rest | Steal | Idle | Disk busy | Mbit/s sent | Execution | Four client loops | Protocol | Young collections |
|---|---|---|---|---|---|---|---|---|---|---|
| frankfurt-2 | 47 | 15 | 2 | 33 | 39 | 981 | 0.64 + 0.25 | 1.57 + 0.84 | 0.38 + 0.19 | 0.36 + 0.14 |
| frankfurt-1 | 36 | 11 | 30 | 21 | 71 | 270 | 0.61 + 0.23 | 1.00 + 0.81 | 0.22 + 0.19 | 0.31 + 0.11 |
| london-1 | 18 | 10 | 10 | 62 | 39 | 117 | 0.56 + 0.01 | | 0.28 + 0.01 | 0.10 + 0.00 |

The last replica was seoul-1, with 55% steal. It lagged from the sale's seventh second on, and proxied its requests.

## What stands in the way
- **The home gateways' execution thread.** At a million it is running or runnable for 84 to 90% of the time, against 63% on the leader at 850,000. A write costs it 2.9 µs at 850,000, and about 3.5 in the overload.
  Its profile is flat: 32% is the inventory's changes, 20% the sessions around them, and 29% the prefetching of both. The next step is still to apply different events in parallel.
- **It waits for a core although a third of the machine is idle.** That wait is a quarter of its time, and the thread priorities apply only up to 4 cores. Applying them on 8 was not tried.
- **An overload raises the cost.** The young collections take 0.36 cores instead of 0.14, so a backlog that has formed tends to stay. Four fifths of the unknown outcomes were the client's own refusals.
- **The p99 at lower rates is probably these machines'.** In each such run, one replica of Frankfurt or London had 11 to 50% steal, and the leader's threads were at most 57% busy. Machines without steal would have to show that.
