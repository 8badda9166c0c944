# The load generator

**Problem.** The benchmark must measure latencies a few milliseconds above a network floor, through faults, on the machine that also runs the nine replicas and the relay.

## Pacing
Each generator thread parks until its next Poisson arrival. Spinning would be more precise, but five spinning threads would take five cores from the cluster, and all of a 2-core machine. It was not built.

| Run (32 busy cores) | Generator p99 lateness |
|---|---|
| follow-the-sun at 3,200 operations a second, stream, 5 s warm-up | 0.22 ms |
| 1,500 a second with seven faults, beside two other clusters, 2 s warm-up | 3.9 ms (void) |
| 850 a second for 3.6 s, unary gRPC and HTTP, 1 s warm-up, beside two other clusters | 3.1 and 2.5 ms (void) |

Each row is one run. The void threshold of 2 ms at p99 is below the 5 ms over the floor that the results must resolve. Rates above 3,200 a second were not measured here,
so 50,000 operations a second for each generator thread and event loop is an estimate.

## Write outage
The plain gap between two acknowledgements grows when the rate is scaled down, because a region then offers no write for seconds. A gap therefore starts only while a write is unacknowledged.
When a fault leaves no N - f replicas connected, the promise says nothing until the heal, so the outage counts from then.

## The time of a leader move
The feed says exactly what changed, but its replica can be 100 ms from the leader or cut off. An entry's time is the earlier of its arrival and the first polled status whose commit index covers it.

## The demo on 2 cores
The first guess, 250 operations a second for each core with the default compilers in the load process, saturated the cores. Two changes were made together, and not measured apart: 100 for each core, and C1 only.

| | Settled sale-write p50: Tokyo, Frankfurt, Virginia (floors 33, 21, 77 ms) | Generator p99 lateness |
|---|---|---|
| 500 a second, C1 and C2 | 99, 48, 143 ms | 65 ms |
| 200 a second, C1 | 52, 35, 93 ms | 16 ms |

## A million operations a second
The tools must fit into the 14 cores that nine replicas leave. `StubCluster` gives constant answers of realistic sizes, after 1 ms for reads and 30 ms for writes.
The figures are the load process's thread CPU time in the last two sales of `surge.yaml`, at `--time-scale` 0.3 or 0.4, on an 8-core VM that also runs the stub.

| At 240,000 a second, alternating | µs for each operation | Lateness p99, ms |
|---|---|---|
| Before | 19.7, 20.5, and one incomplete sample | 6.0, 4.1, 5.0 (void) |
| After all changes | 16.2, 16.5, 16.9 | 1.7, 1.5, 0.8 |

At 400,000 it takes 11.2 and 11.9 µs, with a lateness of 1.2 and 1.4 ms. The cost falls with the rate, because one cycle of wake-ups and packets takes about 60 µs whatever it carries.

| Change (one run each, with up to 20% steal time) | Gain |
|---|---|
| No copy of a request for its id; an intrusive attempt table; history blocks encoded in place | None shown: 18.1 against 18.3 µs, in a run that fell behind |
| Generators only as the rate needs; 100,000 instead of 50,000 a second for each event loop; epoll; a sample queue for each thread; a guide table for the Zipf draws (not measured apart) | 18.3 to 16.4 µs; lateness 11 to 3.4 ms |
| A heap sized by the rate, the replicas' compiler options, one request builder for each generator | Not measured apart. 400,000 a second then ran; 480,000 had collapsed before |
| A time slice of 0.3 ms for the generators | Lateness at 400,000 from 6.9 to 4.2 and 3.7 ms. The relay has it too, unmeasured |
| 70,000 a second for each event loop, which was 60% busy at 80,000 | Lateness at 400,000 from 3.7 to 1.2 ms; the stub got more threads at the same time |
| Generational Shenandoah, or the parallel collector, with huge pages | 18.6 µs; 16.7 µs with a lateness of 33 ms. Rejected |
| A shortest sleep of 0.7 instead of 0.5 ms | 10.5 and 11.9 against 11.2 and 11.9 µs. Rejected |

**No complete run at a million a second succeeded.** Both attempts ran on 32 busy cores, at load averages of 37 and 67.
The first held the rate for 7 s with a median of 2 to 3 ms and event loops 45% busy, until the stub's collector began to pause for 150 to 500 ms. The second had no idle processor.

What is left is flat: encoding the history 19%, parsing responses 12%, building requests 12%, system calls 11%, compressing and writing 9%.
Recording responses as received would save about 9%, but needs their bytes in the client's API.
The relay's cost follows packets, not operations: about 50 µs each, which was 0.6 to 1.7 cores.

### What went wrong
- The first stub ran the checker's model, and was slower than the generator that it should measure.
- A heap that may grow under load made a backlog permanent: the event loops waited on page faults. It now grows before the run.
