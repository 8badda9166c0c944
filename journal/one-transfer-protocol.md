# One transfer protocol

## Problem
Seven transfers had their own messages, windows and timeouts. None resumed a snapshot, and a window of 8 MiB limited a link of 176 ms to 48 MB a second.

## Options
| Option | Decision |
|---|---|
| The log as a byte stream, so that every object is bytes | Rejected. The source needs a cursor for each peer, and a lost chunk restarts the stream |
| The log as a chain of offered buffers | Rejected. One buffer must exceed the 22 MB in flight, in the source's memory |
| **One `Download` whose offsets are bytes or indexes** | Chosen. It is the former log receiver; bytes are the case in which an offset's size is known. Entries keep their own `LogChunk`, which the codec validates |
| An empty chunk for a missing object | Rejected. A unit's repair needs the source's applied index, so `Refusal` is a message |
| The log tail too | Not done. It is pushed: `SlowHolderTest` requires that the rest of a response arrives without a further request, while the voter is paused or the holder leads, and its window keeps heartbeats flowing on a slow shared queue. Both prevent a loss. An urgent `Download` has neither property |

| `core`, the first commit alone | Before | After |
|---|---|---|
| Messages | 58 | 45, and 8 kinds of object |
| Time constants | 202 | 194 |
| Lines; code lines | 38,405; 26,175 | 38,333; 26,100 |

The review expected far fewer lines. Nine classes went, but every object now gets reordering, pipelining and retransmission, which most lacked, and resumption is new. `node` grew by 445 lines for the latter.

## Resuming a snapshot
| Option | Decision |
|---|---|
| Send the data files | Rejected. A file may be half unused |
| Copy the shared ranges into the next attempt's file | Rejected. Copying 20 GB outlasts the source's retention of 10 s, which causes another attempt |
| **A file for each attempt, and a manifest that refers to all** | Chosen. The source's layout is fetched beside the snapshot, so it costs no round trip |
| Name a source's file by number, position and size | Wrong: a replaced disk repeats them. The layout adds the inode and birth time |

Replicas lay out their files differently, so only the same source can resume. The receiver waits for it as long as the transfer has run, which at most doubles the time. What has arrived is known only in memory, so a restart of the receiver begins again.

## Filling a long link
`RebuildTest`: 176 ms with 4% of jitter. Every commit needs the source, whose acknowledgements share a queue with the snapshot. The usual write p99 is 34.6 ms. Each row adds to the one above, at 50 Mbit/s with seed 1, and leaves out the first 6 s.

| Change | Share of the link | Write p99 |
|---|---|---|
| A window of 32 MiB, and the former pacer | 90% | 62.7 ms |
| Decrease from the rate that caused the queue, and grow 24 times slower near it | 94% | 50.9 |
| No allowance of 5% of the round trip | 93% | 42.7 |
| (Rejected) half the allowance for noise; a quarter | 84%; never ends | 39.8 |
| The base is the lowest maximum of 15 responses, not the lowest median; a quarter of that allowance | 92% | 38.4, but 46.4 with seed 4, and 78% of 1 Gbit/s |
| Undo a decrease if the queue ends within the round trip | 93%, also of 1 Gbit/s | 41.3; 41.2 with seed 4 |
| 48 times slower. The full allowance for noise, less 2.5% of the round trip | 92% | 39.5 |

With the median, in-order delivery made the delay rise with the rate, which looked like a queue. Without the undo, one false verdict held the rate down for seconds.
A smaller allowance for all noise cut the busy source of `TransferPacerTest` from over 2 to 0.86 MB a second. Growing 128 times slower gained nothing.

The target of 5 ms is missed by a few milliseconds where commits share the queue: a queue shows only once it exceeds the jitter, and then grows for a round trip. Pausing between probes for tens of seconds would move those delays beyond the p99, but would also keep a false limit that long. It was not built.

| The final pacer in the simulator | Share of the link; after 6 s | Write p99 above normal; after 6 s |
|---|---|---|
| 2 GB at 1 Gbit/s | 73%; 94% | 5.0 ms; 5.8 ms |
| 100 MB at 50 Mbit/s, four seeds | 84 to 86%; 92 to 95% | 5.4 to 8.2 ms; 4.2 to 5.5 ms |

On real processes, three replicas, the relay and the load generator shared three cores. They ran `workloads/rebuild.yaml` at 2,000 operations a second, with a snapshot of 4.1 GB.
Each row is one run, and void as a latency measurement, because the generator was about 3 ms late. The p99 is that of each 5 s of Tokyo's sale writes.

| Pacer | From the offer to the install | Share of 1 Gbit/s | Write p99 before; during |
|---|---|---|---|
| The median as base, no undo | 76 s | 43% | 46 to 50; 49 to 70 ms |
| The maximum as base, and the undo | 56 s | 59% | 48 to 66; 50 to 75 ms |
| Final | 54 s | 62% | 45 to 50; 48 to 57 ms |

In the second run a queue formed at about 100 MB a second, below the cap. Whether the CPU, the source's disk or the relay caused it was not determined. The times include the ramp and the install's verification of the file.

## Other fixes
A refused snapshot was requested again at once, in a loop of one round trip. Attempts are now 1 s apart, and the source is replaced unless each gets further.

## The exact rules

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

The leader tells a follower to catch up if it lacks compacted entries, or more than 1 MiB of committed ones. The target of a handoff gets the latter from the leader.

1. The follower picks a source: the nearest follower that serves requests and is ahead of it, or the leader if that is over 50 ms nearer.
   A source is replaced after 3 s without progress. Up to `f` are replaced because the lag behind them has grown in 2 s.
2. The source offers its snapshot if it has compacted the first entry, or if the snapshot is 16 MiB smaller than
   the log that it replaces. It keeps that snapshot and the log after it, within the log's bound.
3. The follower fetches the source's committed entries. Both must be in the same term.
4. The leader sends the rest, spread over up to 2 s.

The transfer ends early if the leader starts to send those entries itself.
A replica that has not reached its peers' leader for 1 s fetches their commits in the same way, so that its change feed stays current.

The catch-up is urgent while fewer than `w` other voters keep up. The leader then sends its own log at once,
unless a snapshot is needed or 16 MiB smaller. Up to `f` sources are then replaced if they send less than 4 MiB in 1.5 s.

The receiver asks for a millisecond's bytes at a time, and raises the rate from 1 MiB a second until its response times show a
standing queue: 1 ms above the path's jitter, or above the noise of a busy machine. It then lowers the rate by a quarter, and approaches that limit slowly. The decrease is undone if the queue ends within a round trip.
The rate stays above 128 KiB a second, and for entries above twice the log's growth, so that a catch-up ends.

Lost requests are repeated after 1 s, then 2 and 4 s, and a source has failed after 3 s. The bytes of an unfinished chunk, and the answers to earlier requests, count as progress.

Only its source can resume a snapshot, so a catch-up that is not urgent waits for that source as long as the transfer has run.
If the source has meanwhile restarted or deleted the snapshot, the receiver takes its latest one and skips the ranges that the two share. Attempts after a refusal are 1 s apart. A restart of the receiver starts the transfer again.

## The queue below the cap was the relay's

A later run on an idle machine still used only 53% of 1 Gbit/s. A trace of every response showed the rate climbing to 97 to 100 MB a second, meeting a standing queue, and falling back, again and again.

The first guess was the pacer's timer: a late flush makes up for only one interval, and does not count as paced. That loses 5 to 10% of the nominal rate, but the rate grows until it has made up for it. The second guess was false verdicts from noise, which would not recur at one rate.
The bytes in flight gave the answer: 95 MB a second for one direction's 88 ms is 8 MiB, the bound of the relay's `DelayLine`. The benchmark's own network carried at most 76% of the link that it was asked to emulate. Its bound is now 16 MiB. No replica changed.

| Relay's bound | Delivered after the ramp | Share of 1 Gbit/s | From the offer to the install | Share |
|---|---|---|---|---|
| 8 MiB | 84 MB a second | 67% | 47.9 s | 55% |
| 16 MiB | 107 MB a second | 86% | 37.8 s | 70% |

Each row is one run with a snapshot of 3.3 GB, at 10,000 operations a second, on a machine with a load average of 100; both are void as latency measurements.
The whole transfer misses 80% by its ramp: from 1 MiB a second, the rate needs 6 s to reach the link's, and the install takes 1.5 s. A shorter ramp would overshoot a capped link by more in the round trip before its queue shows. Arithmetic gives 80% from about 11 GB on.

The relay ends TCP on both sides, so it hides the kernel's own window. On a real link, Linux's default `tcp_wmem` of 4 MiB allows at most 24 MB a second over 176 ms. The deployment page now says to raise it. That figure is computed, not measured.
