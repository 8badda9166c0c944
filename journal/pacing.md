# Pacing

## Problem
At 40,000 operations a second the nine replicas used 9.8 cores. Each of their 27 busy threads woke
1,400 to 4,400 times a second for batches of two or three, and a wake-up costs about 50 µs before any
work is done ([roofline](roofline.md)). The design said "batch whatever has queued, never on a timer".

## Decision
Keep a minimum interval between batches wherever a delay is cheap, and send at once when idle.
docs/architecture.md has the rules. Pace a request once, where it enters: the later stages then see
batches, and need no delay of their own.

## Each change
Tokyo's sale on `paired.yaml`, one run each. Per-thread CPU time over 6 s, in percent of a core, on 20
cores of a machine whose other 12 ran builds. Its tail latencies varied by 20 ms between runs and are
left out. Changes were made in groups, so a gain is read from the thread that the change affects.

| Change | Thread | Before | After |
|---|---|---|---|
| Appends to a follower that does not decide the commit, every 8 ms | Its log thread | 14.0 | 4.4 |
| Its fsyncs every 20 to 32 ms, if it is not next in line either | Its log thread | 4.4 | 1.6 |
| The leader's own fsyncs, every 8 ms | Its log thread | 17.7 | 3.6 |
| The feed, every 20 ms | A feed thread | 5.3 | 1.3 |
| The same | The thread of a feed stream | 14.1 | 4.0 |
| Client sockets polled every 4 ms, and fewer commit announcements | A distant client loop | 16.5 | 8.6 |
| Client sockets polled every 1 ms | A busy client loop | 39 | 30 |
| Paced appends and polls together | A distant protocol thread | 43.5 | 24.6 |
| Lazier fsyncs, read rounds every 7 ms, term leases, the status once a tick, fewer keepalives, `SessionIndex` | The same | 24.6 | 19.8 |
| Appends to the deciding follower, every 1 ms | Its protocol thread | 52.6 | 33 |

The price: the median write and leader read of a distant region rose by 5 to 8 ms, which is 2 to 4%.

## The size of a read batch
An otherwise idle machine, 40 s of the sale after a warm-up of 12 s, three alternating runs at 771b233.
Times are in ms, and CPU time includes the JIT compiler's, which a longer run spreads.

| Batch | Sale writes, p50 | p99 | Hot reads, p50 | p99 | CPU s per million |
|---|---|---|---|---|---|
| 16 | 35.9, 35.9, 36.0 | 40.4, 40.2, 40.6 | 2.8 | 5.5, 5.7, 5.6 | 123, 123, 123 |
| 6 (chosen) | 35.3, 35.3, 35.4 | 39.8, 39.0, 39.9 | 2.3 | 4.6, 4.7, 4.5 | 128, 132, 134 |

## What failed
- Held entries counted as missing from the cache, so the leader asked its disk for them 9,000 times
  a second. Only the per-thread figures showed it.
- A follower whose committed entries were held counted as not caught up. With a quorum nearer than
  8 ms, handoffs were refused. `PacingTest` covers it.
- With lazy fsyncs on every follower that does not decide, a hung disk on the deciding one cost
  177 ms where `DiskFaultTest` allows 160. The follower next in line now fsyncs at once.
- Taking entries along with a commit announcement after half of their interval gave the leader's
  neighbour 1.7 times the fsyncs. They now go along only if they would be due before the next one.
- Holding protocol entries back from the leader's disk hid quorum changes from the simulator's
  monitor. They are rare, and are written at once.

## Not tried
A fixed period for the whole protocol loop. By calculation it adds about twice the latency for the
same wake-ups, because each stage waits, and it would distort the measured round trips.

## Leader affinity and aligned appends
Every median of the settled write p99 on `spread.yaml` and `triples.yaml` missed the floor plus 5 ms, and so
did Tokyo's and Virginia's in short runs on `paired.yaml` ([comparisons](comparisons.md)). Seven commits from
`bce9fef` to `6c92b53` shorten the write path and the handoff; three more, up to `f492047`, test, format and document them.

**They were measured together, not apart.** The reasons below are taken from the code and its comments.
No figure here gives the gain of one commit, or shows that each of them has a gain.

| Commit | Change | Reason |
|---|---|---|
| `bce9fef` | A client sends its writes to the leader if that is among its nearest replicas, and as many reads to the others | A write at the leader's neighbour pays a round trip between two replicas. A read pays it at either one, so the shares can stay equal |
| `caa750a` | Appends are aligned with the batches of the gateway with the most writes, which can now be the leader. A gateway's proposal interval is at most 0.3 ms divided by its share of all writes | These writes have already waited for a read batch, and should not wait again. Short intervals go where most writes gain |
| `8f753e2` | The deciding interval is 1/16 of the round trip instead of 1/32, still 1 ms at most. A read batch can hold a quarter of the requests in flight instead of an eighth. For alignment, a busy follower precedes the leader | It keeps the number of batches level. A gateway with only reads has few requests in flight, which would shrink its batches |
| `1707a87` | The feed is synced every 256 KiB instead of every MiB | A smaller fsync delays the log's fsyncs less |
| `f7f0e5c` | A grant ends at once if another region makes over 75% of a busy scope's reads and would gain more from it | The margin against near-ties could keep the scope away from that region |
| `c950ac2` | A former leader goes on committing the entries before its handoff, and announces that to its successor | Otherwise these entries wait for the successor's first commit, which takes a full round trip |
| `6c92b53` | The warm-up moves the leader with a pin instead of an operator's request | A controller's move carries a transition that the target decodes, and that code was not warmed up |

### Method
"Before" is `310b71f` and "after" is `f492047`. They alternated three times on 32 otherwise idle cores (AMD EPYC),
with `./sunlog bench --workload workloads/follow-the-sun.yaml --topology T`, at `--time-scale 0.15` on
`paired.yaml` and 0.1 on the others. A sale has 17 or 8 settled seconds. All 18 runs exited with 0 and were
linearizable, with no unknown or failed operation.

**The last two runs, both "after", are void**, and are marked with an asterisk. The cores waited 2,218 s for the host in that
round of three runs, against 3 to 23 s in the other five rounds. The generator's lateness p99 was 4.5 ms on spread and 23 ms
on triples, against at most 0.42 ms otherwise. They were not repeated, so these two topologies have only two valid runs after the change.

### Results
Times are in ms, and a cell lists the runs in order. Writes and reads are the home region's, settled. The target is the floor plus 5 ms.

| Topology, sale | Target | Write p50 before | After | Write p99 before | After | Read p99 before | After |
|---|---|---|---|---|---|---|---|
| paired, Tokyo | 38 | 35.6, 35.5, 35.6 | 34.5, 34.5, 34.4 | 40.2, 39.4, 39.8 | 38.4, 38.5, 38.1 | 5.6, 5.2, 5.6 | 5.9, 5.6, 5.3 |
| paired, Frankfurt | 26 | 23.1, 23.1, 23.2 | 22.3, 22.2, 22.2 | 25.3, 25.2, 25.3 | 24.2, 23.7, 23.7 | 4.2, 4.1, 4.2 | 4.2, 4.0, 4.2 |
| paired, Virginia | 82 | 79.7, 79.7, 79.7 | 78.7, 78.8, 78.7 | 82.1, 82.1, 82.1 | 80.4, 80.6, 80.4 | 4.2, 4.4, 4.2 | 3.9, 4.3, 4.1 |
| spread, Tokyo | 75 | 73.0, 72.8, 72.9 | 71.9, 71.9, 75.8* | 76.5, 75.8, 76.0 | 75.01, 75.2, 125* | 5.0, 4.6, 4.5 | 5.1, 5.1, 49* |
| spread, Frankfurt | 98 | 95.9, 95.9, 95.9 | 94.9, 94.9, 105* | 98.2, 98.3, 98.3 | 96.6, 96.7, 134* | 4.1, 4.3, 4.5 | 4.3, 4.4, 42* |
| spread, Virginia | 71 | 68.7, 68.6, 68.8 | 67.6, 67.7, 79.0* | 71.3, 70.9, 71.4 | 69.8, 70.2, 104* | 4.6, 4.1, 4.7 | 4.7, 5.04, 36* |
| triples, Tokyo | 7 | 4.5, 4.6, 4.3 | 3.1, 3.1, 182* | 8.2, 9.3, 7.4 | 6.2, 6.5, 572* | 4.9, 5.7, 4.5 | 5.0, 4.9, 437* |
| triples, Frankfurt | 98 | 98.9, 98.5, 98.9 | 97.0, 96.7, 250* | 102.3, 102.0, 102.1 | 99.8, 99.5, 428* | 97.5, 97.2, 97.5 | 97.3, 97.2, 434* |
| triples, Virginia | 7 | 4.3, 4.2, 4.5 | 3.1, 3.0, 121* | 7.2, 7.5, 7.8 | 5.6, 4.9, 363* | 4.1, 3.9, 4.4 | 4.3, 3.9, 329* |

| Topology | Hot write gap at the move | Before | After |
|---|---|---|---|
| paired | To London, before the first sale | No move, no move, 228 | 217, 228, no move |
| paired | For Tokyo's sale | 35, 34, 52 | 24, 36, 24 |
| paired | For Frankfurt's | 23, 17, 28 | 21, 27, 21 |
| paired | For Virginia's | 76, 77, 73 | 69, 78, 67 |
| spread | To Virginia, before the first sale | 177, 166, 173 | 164, 176, 177* |
| spread | For Tokyo's sale | 177, 166, 173 | 164, 175, 177* |
| spread | For Frankfurt's | 54, 50, 72 | 30, 53, 96* |
| spread | For Virginia's | 13, 26, 14 | 14, 14, 31* |
| triples | For Tokyo's sale | 28, 20, 24 | 25, 18, no move* |
| triples | To Virginia, for Frankfurt's | 34, 32, 21 | 29, 23, other moves* |

The void run on triples moved to London, Frankfurt and Virginia, with gaps of 982, 230 and 129 ms.

| Topology | CPU s per million before | After | Worst second's p99 before | After |
|---|---|---|---|---|
| paired | 134, 133, 131 | 134, 131, 130 | 285, 287, 291 | 283, 285, 277 |
| spread | 154, 143, 145 | 144, 147, 165* | 348, 340, 358 | 342, 340, 598* |
| triples | 172, 168, 160 | 156, 151, 149* | 258, 256, 252 | 249, 251, 1,876* |

### Findings
These leave out the void runs.

- The write p50 fell by 0.9 to 2.0 ms and the p99 by 0.9 to 2.4 ms. In all nine sales, every run after is below every run before.
- Six of the nine sales meet the write target in every run; one did before. **Three still miss it:** Tokyo on paired by
  0.1 to 0.5 ms, Tokyo on spread by up to 0.2, and Frankfurt on triples by 1.5 to 1.8.
- **Reads did not gain.** Tokyo's p99 misses the target of 5 ms on paired and on spread, where it rose by about 0.5 ms; so does
  Virginia's in one run on spread. Frankfurt's on triples remains 97 ms, with the leader in Virginia.
- **No gain in the handoff gap is shown:** the ranges overlap. Virginia's on paired exceeds the target of 50 ms in
  every run, because the commit time itself rises by 56 ms. Frankfurt's on spread exceeds it in one of two.
- The move before the first sale has the longest gap, 164 to 228 ms. On spread the move to Tokyo follows within 2 s, so
  the window of its gap includes the earlier move, and its own gap is not known.
- CPU time is unchanged on paired and spread, and about 9% lower on triples.

## Two rules instead of seven
With batches as entries, the proposal was to close a batch at its entrance, and to forward at once on the critical path.
**It was not adopted.** Real runs could not resolve the differences: with six replicas on one 8-core machine the write p99 was
54 to 75 ms with the alignment and 61 to 65 without, and all those runs are void. The figures below are from the simulator on the
paired topology. They cover writes only, and it charges no CPU time, so messages stand for the cost.

Two client loops close a batch every 1.1 ms; one seed. A cell is the hot gateway's write p99 in ms, and the data messages a second.

| Variant | Tokyo leads and is hot | Frankfurt | Virginia leads, Frankfurt is hot |
|---|---|---|---|
| The existing rules | 36.18; 5,810 | 23.19; 8,709 | 177.66; 9,710 |
| A: no alignment with the busiest gateway | 36.12; 5,622 | 23.26; 8,173 | 177.52; 9,379 |
| B: A, and half the deciding interval | 35.93; 6,516 | 23.09; 9,406 | 177.47; 11,053 |
| B, and proposals every 1/32 of the round trip, whatever the share | 35.88; 6,480 | 23.06; 9,368 | 179.13; 8,346 |
| Two rules: appends to deciding followers and proposals at once | 35.52; 7,512 | 22.76; 11,959 | 177.34; 12,943 |

Two rules gain 0.3 to 0.7 ms for 29 to 37% more messages, and messages are what the design rate costs.

A second comparison used the entrance interval of 40,000 operations a second, 0.39 ms, with one or two loops and three seeds each.
Without the alignment, and with a deciding interval of D / 32 up to 0.75 ms, the messages stayed within 3%. Tokyo's p99 rose in all
six pairs, by 0.04 to 0.22 ms, and the other two cases did not change. The p99 is short of its target, so the alignment stays.

Proposals and commit announcements now share one function. Before, a gateway got an announcement for every 8 requests, so at high rates
every gateway got nearly every commit. One with 4,000 of 84,000 writes a second now gets 170 appends a second instead of 490 (`PacingTest`).

## The two rules
They were adopted later, in another form than "forward at once", which costs a third more messages. [CPU time at the design rate](design-rate-cpu.md) has the figures.

- The entrance's interval is now the longest on a request's way, so its round and its proposal leave at once and in one socket write.
- The leader reads each entry's gateway from its origin. That replaced the busiest gateway, its threshold of 1,600 writes a second, and the announcement for every 8 requests.
- A commit is announced promptly only to a gateway whose write it completes. Reads get it with their round's reply.

`Pacing` is not shorter for it: the second rule still has a constant for each kind of slack.

| Attempt | Failure |
|---|---|
| 12 ms for all appends that no commit waits for | The larger bursts delayed commits under a bandwidth cap, and a handoff's gap rose to 15 ms |
| Appends with the reply, and also on the usual timer | 200 appends a second to a distant follower, instead of 143. The timer now waits for the next reply |

`BandwidthTest` then showed an older fault. A voter that was still catching up counted as completing the quorum, so the follower that really did
got its entries only every 8 ms. Without that, the worst commit during the transfer fell from 161 to 156 ms.

## The exact intervals

These rules were in the manual until its architecture page was shortened. They describe release 0.1.0.

| Batches of | Slack | At most |
|---|---|---|
| A gateway's proposals and read rounds; commit announcements that its writes wait for | The round trip; less for a gateway with most of the requests. Usually the entrance's interval is longer, so they leave at once | 8 ms |
| Entries for a follower that completes the replication quorum, or does quorum reads | The commit round trip. Distant gateways' writes join those of a near or busy one | 1.25 ms |
| Entries for another follower, and the leader's own fsyncs | The difference between its round trip and the commit round trip | 8 ms |
| Fsyncs of a follower that no commit would wait for, even after one failure | The margin by which it is not needed | 32 ms |
| Fsyncs of the leader and its nearest follower, for an offer | 0.3 ms, divided by the largest share of writes at a third gateway. The gateways fsync offered entries at once | As above |

A commit announcement joins the reply to a read round. While it does, that follower's appends wait twice as long for the next reply.
Above 100,000 requests a second, the cluster's load lengthens both rules' intervals, and input collects for up to 1.6 ms between the protocol thread's iterations. The change feed is written every 20 ms.

A batch ends before any entry that pacing still holds back from all of the `w - 1` nearest followers. The leader's neighbour
in its region gets each batch that one of them does, and paces its own fsyncs. So it has the longest log, and wins the election, if the leader fails.
