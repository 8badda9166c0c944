# The load generator

**Problem.** The benchmark must measure latencies a few milliseconds above a network floor, through faults, on the machine that also runs the nine replicas and the relay.

## Pacing
Each generator thread parks until its next Poisson arrival. Spinning would be more precise, but five spinning threads would take five cores from the cluster, and all of a 2-core machine. It was not built.

| Run (32 cores, shared with other jobs) | Generator p99 lateness |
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
