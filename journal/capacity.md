# Capacity

## Problem
At 400,000 operations a second the hot gateways' protocol threads were saturated, and the generator ran
late ([roofline](roofline.md)). At 40,000 the replicas used twice the CPU time of the target.

## Conditions
Every cluster run here is a single run. Builds used up to 9 of the 32 cores, and the host took 0 to 7
more as steal time. The CPU time of unchanged threads varied by half between runs, so the gains below
come from shares of one profile, from replicas paired within one run, or from a throw-away loop.
The loop applies 2 million entries of a sale through the session table, its variants side by side.

## Each change
| Change | Measure | Before | After |
|---|---|---|---|
| Requests and outcomes cross threads in batches, and callbacks run on the client's event loop | Share of a hot protocol thread at 300,000 | 12.6% | About 3.5% |
| `RequestTable` instead of a linked hash map | The same, for finishing requests | 6.0% | 3.5% |
| Reservations enter the buyer index 512 at a time, so most holds never do | Loop, µs for each entry | 3.6 | 3.1 |
| The sessions of 64 entries are loaded in one short loop | The same | 3.1 | 2.85 |
| Seat tests from the bitmaps, and shared encodings of rejections (together; near the noise) | The same | 2.85 | 2.75 |
| New holds wait in arrays before the expiry map, and section names are interned (together; near the noise) | The same, another run | 2.6 | 2.5 |
| Sockets are polled every 1 ms near capacity (with the batches above) | Wake-ups a second of a hot gateway's client loops | 3,400 | 820 |
| A distant gateway polls every 6 ms, not 4, which adds 1 ms to its mean latency by calculation; ticks may share a wake-up | Wake-ups a second of its protocol thread and client loops | 1,580 | 1,410 |
| Lower thresholds for C2, with compact object headers (and a tenuring threshold of 1, which was not kept) | Percent of a core of those threads, mean of three pairs | 43.0 | 39.0 |
| Huge pages for the compiled code (with `UseAVX=2`, which was not kept) | Their protocol threads alone; identical pairs differ by up to 7% | 23.6 | 21.1 |

Not measured apart: a session without gaps finds a result without a search (8% of the protocol thread
during a backlog), the client's sequence window in one array (7% of a client loop), and a larger maximum
heap for a local replica. At 1.5 GiB ZGC began collecting without a break at 60,000 a second; with the
reserve it does so only during a backlog.

## The first expiry
Five runs had a spike about 33 s after their warm-up began, when the first holds expire. The likely cause
is that C2 compiles a use of an uninitialized class as a trap, whatever the trap limits. `ExpiryWarmUp` now
expires one hold at the start. At 150,000 a second, that second's write p99 fell from 124 to 49 ms.

## The load generator
- **The spike 20 s into every run** is most likely the generator's: at that age it begins to pack each
  second's histograms, and did so on a client's event loop. Samples are now queued for another thread.
  One later run still had a smaller spike there, when the replicas take their first snapshots.
- **Linux's autogroups** give each session an equal share of the processors. Each replica had its own
  session, so all generator threads together weighed as much as one replica. With one session, a client
  loop waited 0.5 s for a core for each second that it ran, instead of 1.8, and the lateness at p99 fell
  from 12.7 to 4.6 ms. The steal time was lower in the second run, so this overstates the gain.
- The history is encoded by the thread that has the response in its cache. The writer threads fell from
  81 to 29% of a core, and encoding takes 37% on the client loops.
- Generator threads share no lock with the event loops, whose holder could be preempted. Not measured apart.

## What failed
- **Prefetching the inventory's state** for a batch of commands, in staged loops behind a new state
  machine method: 2.9 against 2.8 µs.
- **`MADV_COLLAPSE` on the generator's 6 GiB heap** was still running after 55 s, in the worst run of all.
- **Shenandoah with huge pages for the generator:** 417 against 441% of a core, within the noise.
- **Allocation is not the cost.** A cache line of new objects takes 4 ns, so an entry's 1.2 kB take 3% of
  its time. The JVM's allocation prefetch options changed nothing.
- **`PerMethodTrapLimit=0` also disables intrinsics.** Each capturing lambda is then allocated by a native
  call. A limit of 1 made the loop 10% faster, but gave no clear gain in three pairs of replicas, and more compilation.
- **Slack in the core's pacing intervals**, to share wake-ups, showed no gain of its own, and a scenario
  test failed with it.

## Result
`capacity.yaml` after these changes, without `ExpiryWarmUp` unless stated, with settled latencies of the sale's writes in ms. The checked histories were linearizable.

| Rate | Steal, cores | p50 / p99 | Lateness at p99: generator, relay | Unknown |
|---|---|---|---|---|
| 150,000 | 0.2 | 38.1 / 72.9 | 0.9, 1.2 | 0 |
| 150,000, with `ExpiryWarmUp` | 5.8 near the end | 37.0 / 58.9 | 1.6, 0.9 | 0 |
| 200,000 | 2.2 | 43.6 / 127.6 | 2.2, 2.2 (void) | 0 |
| 300,000 | 6.7 | 77.8 / 153.0 | 4.7, 4.2 (void) | 0 |
| 400,000 | 5.0 | Overloaded; not checked | | Many |
| 250,000, with `ExpiryWarmUp` | 0 | 38.8 / 54.0 | 0.9, 0.8 | 0 |
| 400,000, with `ExpiryWarmUp`, beside 3 cores of builds | 0 | 54.0 / 182.7 | 1.9, 1.4 | 0 |

The highest rate within the limit of 58 ms is 250,000. At 400,000 the leader's protocol thread is 91% busy.

The CPU target is missed too. At 40,000 a second, one run before and one after used 194 and 192 CPU seconds for
each million operations, with 2.7 and 2.2 cores stolen; the later one also has striped peer links and a
third client loop. Half of the leader's protocol thread is then system calls and wake-ups, which only
longer batches reduce. The two hot gateways alone use 2.3 of the 2.6 cores that the target allows.

A backlog feeds itself: its objects survive collections and leave the caches, in the generator too. The next
steps would be queries and socket writes on other threads, a quarter and a tenth of the protocol thread.

## Later runs on an idle machine
One run each of aef3594, all linearizable.

| Run | Result |
|---|---|
| 250,000 a second | Write p50 / p99 39.0 / 49.2 ms |
| 300,000 | 51.7 / 75.9 ms; void, with 154 s of steal time |
| 400,000 | 52.0 / 116.2 ms; valid, no unknown outcome |
| `overload.yaml` on 4 cores | No election, normal 4 s after the drop. It answered 32,200 a second, **down from 39,300 to 47,700** at efd3fa8; the cause was not sought |
| `leader-kills.yaml` | Outages of 1.49 to 1.64 s; the survivors' floor after 1.9 to 2.9 s, and the original p99 after 5.9 to 6.9 s |
| follow-the-sun at 0.15 | Write p99 38.0, 25.2 and 81.7 ms; 174 CPU s per million |
