# A restart of all replicas, and a region's return, at the peak

The workloads are `restart-at-peak.yaml` ([HANG-374](hang-374-restart-of-all-at-the-peak.md)) and the halves of `region-return.yaml`, in which the selling region is killed at 200,000 operations a second, and starts 20 s later.
Most runs were shortened to 12 s before the fault and 20 to 22 s after the start. Times count from the processes' start.

Nine replicas, the relay and the generator shared 22 virtual cores, beside other work on the same host; some runs had 32 cores. **Every run that is reported here was checked and linearizable, and nearly all are void as latency measurements**, as the generator was late.
The host's load changes the results by more than most changes do, so the tables give the steal in the first 10 s, in core-seconds.

## Where the time goes: a restart of all

| Replicas that are done: half; 8 of 9; all, s | Before | After | Limit |
|---|---|---|---|
| Listening | 2.8; 3.1; 3.1 | 2.3; 2.4; 2.6 | 1.2: the main thread's CPU time |
| Vouched for | 4.1; 4.4; 4.5 | 3.5; 3.8; 3.9 | 1.7: two of the longest round trips more |
| The election is won | 5.1 | 4.5 | 2.2: two more |
| The replay has ended, and the replica is ready | 8.0; 9.7; 11.3 | 5.7; 6.1; 6.2 | 2.5: a commit; the replay overlaps |
| The first write is answered in every region | 11.2 | 5.8 | 2.7 |
| The median write is below 100 ms again | 17 | 12 | 5.2: 740,000 waiting requests, at 500,000 a second less the 200,000 that arrive |
| Unknown outcomes | 1,839,466 | 0 | 0 |

These are one quiet run each, with under 1 s of steal. The second also has the first commit of a faster execution thread. The machine was **computing** throughout: 208 and 207 of 220 core-seconds in the first 10 s.

| CPU s in the first 10 s | C2 | C1 | Generator and relay | Client loops | Protocol | Execution | Disk threads | Main thread | Heap pages | Collector | Other |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 48 | 22 | 28 | 23 | 19 | 13 | 13 | 12 | 11 | 7 | 11 |
| After | 59 | 24 | 23 | 18 | 19 | 18 | 15 | 11 | 5 | 6 | 10 |

The compilers take 34 to 40%, and 12.6 s for each replica in its first 15 s. In Tokyo, the protocol and execution threads waited for a core 1.1 to 1.4 times as long as they ran.

The last replica was the leader. It had 257,000 entries to replay, which is 1.4 s of cold execution, and needed 8 s. Its execution thread got 128 KiB of entries for each iteration of a protocol thread that also received and resent the whole backlog.

**The unknown outcomes were the client's.** It sent all waiting calls to the first replica that answered a probe. The cold client loops read them slowly, the client took that for an overload and refused its own calls, and its retry budget ran out. Tokyo's first gateway held at most 530,000 requests, half of its limit.

## Where the time goes: Frankfurt's return

| Step ends at, s | Before | After | Limit |
|---|---|---|---|
| Listening; vouched for | 1.6; 2.3 | 2.2; 2.8 | 1.2; 1.7 |
| Its own log is replayed, 243,000 entries, and the snapshot's transfer starts | 3.6 | 4.0 | 2.2 |
| The snapshot of 22 MB is installed | 7.0 | 6.0 | 3.5: the pacer's growth from 1 MiB a second |
| The 400,000 entries after it are applied; ready | 9.2 | 7.7 | 4.7: 3 µs each |
| The leader is back | 9.6 | 9.8 | 5 |
| Write p99 in each second from the first readiness on, ms. The survivors had 105 to 110, and the sale without a fault 28 | 212, 143, 52, 37 | 78, 95, 87, 41, 34 | |

The two replicas finish within 0.2 s of each other, so there is no tail. The run *after* had a busier host, and six compiler threads instead of three. The replica mostly **waited** from 3.6 to 7 s, for the transfer's pacer.
**The clients did return before the replicas were warm**, all at once, and the leader followed them after 0.4 s. They did not return before the catch-up.

## Changes

| Change | Gain by itself |
|---|---|
| The client keeps an outage's calls in one queue, oldest first. A window for each replica starts at 1,024, and doubles in each round trip of answers within 600 ms | 22 cores: unknown 1.7 to 1.8 million → 290,000, and writes after 8.7 s instead of 9.0 to 11.2. 32 cores: 2,805 unknown, and 7.9 s |
| A replay queues up to 32,768 entries at once, and a small state has no bound in bytes. The background threads' priority falls at the process's start, not after the recovery | Measured together. 32 cores: writes after 6.3 s instead of 7.9, and no unknown outcome. The listeners, on which only the priorities act, opened 0.3 to 0.4 s earlier; from the election to readiness took 1.9 s instead of 2.3 |
| A retry goes to the front of that queue | It had waited twice, for up to 15 s. Shown only in the simulated client |
| A request that times out before any response marks no rate as congested | The transfer of Frankfurt's snapshot: 2.0 s instead of 3.4 to 3.6 |
| Calls return from another region in 2 s, from a share of 1/256 that doubles every 250 ms | The worst second of Frankfurt's return: 151 and 95 ms instead of 212. It costs about 1.7 s more at the survivors' latency |

The measured replay queued a half or a quarter of any backlog. That also changed the steps of a serving replica after a burst, as `BackgroundExecutionTest` showed, so the last 32,768 entries now keep the small steps. 250,000 entries take about 18 steps instead of over 110.

The pacer's fault needed a long replay. A replica defers a snapshot's offer until it has applied its own log, so its request for entries timed out. That marked the initial rate as congested, and the rate then grew 48 times more slowly for 2.2 s.

The share rises geometrically because the compiler needs a number of calls, not a share. It also ends faster than the controller reacts: a call that still goes to the survivors after the leader has left them crosses twice.
The existing slow start, over 5 s, applied only between equally near replicas.

## Before and after, alternating

*Before* is 62c1cf38, which already has a faster execution thread than the tables above. These had 22 cores, while builds saturated the host's other ten.

| Restart of all; seed | 901 | 902 | 903 |
|---|---|---|---|
| Writes resume, s: before; after | 13.3; 7.6 | 10.3; 7.5 | Over 15; 6.9 |
| Unknown of 6.6 million, thousands | 3,116; 65 | 2,791; 758 | 3,993; 22 |
| The median write is below 1 s from, s | 14; 17 | 16; not within 20 | Not within 20; 17 |
| Steal | 4.0; 0.6 | 1.0; 2.4 | 22; 0.3 |

A later run with 20 s before the fault had writes after 7.2 s, and 25,778 unknown. Those were all Tokyo's, sent 8 to 11 s after the start, when the backlog was longest. Its length then matches the generator's limit of 500,000 calls for each of Tokyo's three clients, so that is the likely cause.
Four runs on 32 cores, with the first two changes and various compiler options, had no unknown outcome, and writes after 5.7 to 6.7 s. The final code was not run on 32 cores.

**Planned changes** 16 to 25 s after a restart of all, at 45,000 a second, were two leader moves across the world, and `w` from 3 to 5 and back. No second's p99 exceeded 391 ms, and no outcome was unknown. That is one run, without a run of the old code.

| Return; the home region's write p99, ms | Frankfurt, before | Frankfurt, after | Tokyo, after |
|---|---|---|---|
| The survivors | 108 to 118 | 111 to 120 | 223 to 225 |
| The worst second before the replicas are ready | 208 | 412 | 395 |
| The worst second after that | 950 | 224 | 182 |
| Ready; the leader is back, s | 10.8; 11.7 | 8.9; 11.0 | 7.3; 9.4 |
| Seconds 10 to 15 | 295, 950, 194, 89, 70, 47 | 224, 74, 76, 64, 49, 35 | 62, 50, 70, 51, 48, 47 |
| Without a fault, about | 28 | 28 | 42 |
| Steal | 10.5 | 14.5 | 0.3 |

That is one pair, and Tokyo has no run of the old code.

## Tried and rejected

| Option | Result |
|---|---|
| JDK 25's AOT cache | With ZGC it has no heap objects, and the JVM then reports `Using AOT-linked classes: false`. What is left is the class archive that the launcher already has |
| Only C1, without profiling (`TieredStopAtLevel=1`) | **The best restart**: writes after 3.8 s, a median of 44 ms from 7 s on, no unknown outcome (32 cores). The steady state then has a p99 of 45 to 200 ms, and less capacity |
| The same at level 2, on 22 cores | Writes after 4.3 s, no unknown outcome |
| Level 2 for the first 10 s only. No supported interface does that, so the flag was written through HotSpot's debugger tables | Writes after 4.9 s instead of 5.8. But the compiler's work then met the rest of the backlog: 40,202 unknown instead of 0, and a p99 above 3 s until 18 s. Not worth changing a running JVM's memory |
| The same with `Tier3DelayOn` and `Tier3DelayOff` at -1 | C2 still used 64 s |
| The JVM's default thresholds for C2 | 61 s of C2 instead of 77, and writes after 6.7 s instead of 6.3 |
| `Tier3DelayOn=100000` | 5.7 s instead of 6.3, in a run with an eighth of the steal. Not established |
| `CICompilerCount=9`, for three C1 threads | Four of five runs had 28 to 71 s of steal, and show nothing. The fifth had 131 s of compilers instead of 100, and writes after 7.1 s |
| Deferring the training cluster and the feed's compression by 12 and 15 s | 6.3 s either way |
| More frequent snapshots | Not tried. They cost CPU time at all other times |

Wrong guesses: that the gateways admit too much, that the heap's growth matters (5% of the CPU time, mostly at a low priority), and that the training cluster delays the election.

## What stands in the way

- **Writes within 5 s** are missed by about 1 s on a quiet machine, and by 2 to 3 s on a busy one. The obstacle is HotSpot's profiling and C2, as the runs without them show: 3.8 and 4.3 s. The next step is a JDK whose AOT cache has profiles or code under ZGC.
- **The full rate within 10 s** is answered if cores are spare, but with a latency of seconds until 12 to 19 s. The queue needs spare capacity. If the cold cluster only just carries the demand, every call waits about as long as the outage lasted, until the client stops holding new calls after one timeout. Before, most calls failed at once, and the median recovered after about 16 s. Letting new calls pass after half a timeout is untried.
- **Only the Java client and the stateless gateway have the queue and the gradual return.** The window is for each client, so thousands of small clients still arrive together. That was not measured.
- **No second slower than the survivors plus 25 ms** is missed in the first 3 s, before any request reaches the returning replicas: Frankfurt had 142 to 196 ms against 108, or 412 with steal, and Tokyo 270 to 395 against 224. Two starting JVMs take 4 cores each from the machine, and the survivors' client loops then wait for a core twice as long as they run. At 60,000 operations a second, Tokyo had 266. Separate machines were not measured.
- **Within 10 ms from 10 s on** is reached 1 to 5 s late. The replay of the replica's own log, the transfer and the entries after the snapshot run in series, and the calls then need 2 s to return.
