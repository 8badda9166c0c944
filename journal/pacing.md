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
