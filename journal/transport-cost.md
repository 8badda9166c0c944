# The transport's bytes and CPU time

## Problem
Idle replicas sent 177 kB a second between regions, against a target of 90. At 40,000 operations a second the
nine replicas use about twice the CPU time that is aimed for.

## Idle bytes
| Option | Decision |
|---|---|
| Slower heartbeats | Rejected. Failover and leases depend on them |
| A shorter encoding of each field | Not built. Most fields do not change between heartbeats, and each new field would need its own rule |
| **Each `CONTROL` message as its difference from the previous one of its type** | Chosen. A link's stream is ordered and reliable, and the codec needs no knowledge of fields |

A message's own checksum went at the same time, as the segments' checksums cover the same bytes. That saves 5 bytes for
each message and a pass at each end, and the receiver now decodes from the socket's buffer without a copy.

An idle local cluster, 10 s, one run each: all links together fell from 149 to 79 kB a second, of which **70 are between
regions**. By calculation the shorter header gives 8 of the 70 saved, and the differences the rest. A local cluster has no additional connections. By calculation their
keepalives add 6 kB a second on separate machines, at 2.5 s instead of 750 ms.

## CPU time
Tokyo's sale at 40,000 a second on a busy 32-core machine, at 3545058, one run. Milliseconds of CPU time and context switches in each second, over all nine replicas:

| Thread | CPU time | Switches |
|---|---|---|
| protocol | 2,728 | 18,390 |
| client-io | 1,357 | 9,865 |
| C2 compiler, 35 s into the load | 668 | 128 |
| disk-log | 364 | 7,176 |
| execution | 336 | 4,683 |
| Feed, maintenance, collector, monitoring and all others | 282 | 2,000 |

Socket calls take 47% of a Tokyo replica's protocol thread and 24% of a distant one's. Framing, copies and checksums take
about 2%. **So the transport's own code cannot close the gap, and the target is missed.** The cost is the number of socket writes in each second:

| From, to | Writes |
|---|---|
| The leader and its neighbour, both ways | 7,000, mostly for read rounds |
| The leader and the deciding follower, both ways | 3,000 |
| The leader, each distant follower | 140 to 205 appends, and 135 to 165 probe replies |
| Each distant follower, the leader | 120 to 170 proposals, 125 to 160 probes, and 45 to 205 acknowledgements |

| Change | Gain | Decision |
|---|---|---|
| Connections' timers every 100 ms, not in each tick | Nine idle protocol threads: 525 to 472 ms a second, one run each. The timers were 6% of a distant protocol thread on separate machines | Kept. A changed certificate authority still acts in the next tick |
| One core for a replica's protocol, client and log threads | 17 to 25% of those threads' time, against unpinned replicas of the same run | Rejected. Another process on that core would stall the replica |
| A paced message leaves early with another to the same peer | About 4%, by the counts above | Not built |
