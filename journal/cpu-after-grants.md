# Why the main job's CPU time rose by a quarter

**Problem.** Three alternating runs of `follow-the-sun.yaml --time-scale 0.15` gave 151 CPU s for each million operations, against 121 for 30b2e9ac. The target is 70, or 0.65 of that release's.

## Method

One profiled run of each on 10 cores of a machine whose other cores ran builds: 119 against 95. Samples are of 5 ms, over the last 50 s of all nine replicas. Messages were counted in a third run.

| Samples | 30b2e9ac | Now | Cause |
|---|---|---|---|
| All | 30,970 | 39,350 | |
| Encoding and decoding messages | 840 | 2,890 | [The derived codec](derived-codec.md), and more messages |
| The optimizing compiler | 2,050 | 3,130 | More code. A full-length run spreads it |
| Log threads | 2,740 | 3,490 | Conditional commit: a distant follower fsyncs 120 to 135 times a second instead of about 40 |
| Socket calls between replicas | 2,810 | 3,370 | Grants |
| Translating the status for probes | 410 | 805 | More fields |
| Young collections | 500 | 875 | Not traced |
| The commit position's file | 1,290 | 310 | [Written less often](opening-roofline.md#the-commit-position) |

A distant replica's protocol thread rose from 14% of a core to 19 to 25%. During Tokyo's sale, Frankfurt's holder sends 2,000 messages a second:
508 grant probes, 321 confirmations and 253 regional reads and replies, all of them new by default, and 162 relayed appends. Its thread runs 1,500 iterations a second at about 130 µs each.

## Options

| Option | Result |
|---|---|
| A generated codec | Built |
| `PerMethodTrapLimit=1` instead of 0, which restores the intrinsics | One local run: protocol threads 8% less. Three runs of the openings on an idle machine: 78 to 84 CPU s per million against 77 to 78, and Tokyo's p99 47 to 54 ms against 44 to 47. Rejected |
| Grant rounds every 7 ms, like a distant gateway's other rounds | By the counts, 4% of all CPU time for 2 ms on a read of 21. Not built |
| One period for a distant replica's whole loop | [Measured before](design-rate-cpu.md#what-failed): 20% there, for 5 ms |

The rest is the price of grants and conditional commit, which lower the mean of all operations from 68 to 56 ms. `regional_leases: false` saves the grants' share.
On an idle machine with 32 Intel cores, one run with grants and two without (the mean is from the first of them, and the regions' p99 from the second):

| `follow-the-sun.yaml --time-scale 0.15` | Default | `regional_leases=false` |
|---|---|---|
| CPU s per million | 114 | 103, 105 |
| Settled mean of all operations, ms | 55.4 | 65.5 |
| Settled write p99 of Seoul in Tokyo's sale; of London in Frankfurt's; of London in Virginia's | 262; 263; 258 | 47; 35; 93 |

So grants cost about a tenth of the CPU time, and the neighbours' write p99: a tenth of their catalog's traffic is for other regions' events, and such a write passes through the distant holder.

The target is not reachable with these batch intervals: the cost is for each iteration, and longer intervals contradict the target of a p99 within 3 ms of the floor.

## Grants stay the default

The neighbours' p99 is that of their writes to a distant region's events, a tenth of their catalog's traffic. It is not a fault of this implementation.
If the holder's region answers a linearizable read in 21 ms without asking the leader, it must learn of each write before that write is acknowledged. Without clocks the writer needs its reply, so the write takes a round trip to the holder: about 240 ms from Seoul to Frankfurt.

| Option | Who gains | Who pays |
|---|---|---|
| **Grants, as they are** | Every distant region's reads of its own events, and a second sale's reads: 24 ms instead of over 200 | Writes to another region's events; a tenth of the CPU time |
| No grants by default | Those writes, if they come from beside the leader | The mean of all operations, 55 to 65 ms, and every read of an overlapping sale |

Four operations in five are reads, and the home sale's writes are the same either way, so grants are better overall. `regional_leases: false` selects the other design.
