# Interfaces and connections

## Problem
Unary gRPC and HTTP carried 40,000 operations a second with a worse tail than the stream, 30,000
connections needed hand-started load processes and gave a p99 of 235 to 393 ms, and HTTP pools
exhausted the generator's descriptors ([roofline](roofline.md#interfaces)).

## Where the time goes
CPU profiles of Tokyo's sale, in µs for each request, with builds on the machine's other cores.

| | Replica's client event loops | In the kernel | Generator's event loops | In the kernel |
|---|---|---|---|---|
| HTTP, before the changes | 70 | 38% | 75 | 38% |
| 30,000 streams | 68 | 46% | 66 | 38% |
| Unary gRPC | 57 | 16% | 51 | 22% |

With one request for each packet, the loopback TCP path is the largest part. The rest is spread over
Netty and grpc-java; no Java method has 4% by itself.

## Each change
| Change | Gain |
|---|---|
| JSON of 1,000 sections without reflection: the replica writes a summary | 375 to 124 µs |
| The client reads it from tokens, not from a tree | 942 to 400 µs |
| The client writes `CreateEvent` without reflection | 310 to 64 µs |
| The replica reads it with no stream for each string, and no `findFieldByName` | 429 to 308 µs |
| Together: `GetEvent` of a million seats over HTTP, less the same over the stream | 2.4 to 1.0 and 1.3 ms |
| The client's JSON changes, requests encoded straight to bytes, and no leak detection (2% by the profile) | 75 to 62 and 70 µs for each HTTP request in the generator; not measured apart |
| A fixed flow-control window | No PING and acknowledgement for a request: by calculation, 2 packets instead of 4 where no batches form. CPU time not measured apart |
| 3 client event loops instead of 2, on 4 processors | Each is 35 to 42% busy instead of 55%, for 2.5 times the wake-ups and up to 12% more CPU time in all. The effect on latency was below the noise |

The JSON times are the best thread CPU time of 25 batches of 100 calls. `GetEvent` over HTTP was the worst
gap between small and large events, at 4.6 times; it is 2.6 to 4.4 times in two later runs, in which the
fixed cost of a call differed by a factor of 2.5. What remains is near Jackson's speed for 94 kB.

## Descriptors
`bench` moves regions into child processes. The alternative, a script around `--region` and
`bench-merge`, loses the faults, the CPU figure and the relay's lateness, needs a start time in advance
and weakens the real-time check by 1 ms.

Two guesses about failover were wrong. The first was that a run without faults has none: during the
warm-up, Frankfurt's and London's clients used each other's replicas, presumably because their own cold
ones answered probes more slowly than the 20 ms between them. The second was that a reserve of 50% would
do. A child then exited with no message. It watched its parent with `ProcessHandle.onExit`, which polls
`/proc` and by our reading takes a failed `open` for an exit. A child now watches its standard input,
and gRPC failover shares one connection.

## Runs
`one-sale.yaml`, one run each, beside builds on 10 of the 32 cores. All were linearizable with no unknown
outcome. Settled p50 / p99 in ms.

| Run | Sale writes | Hot reads | CPU s per million | Generator's p99 lateness | Note |
|---|---|---|---|---|---|
| HTTP, before | 41.2 / 266 | 6.6 / 231 | 242 | 2.7 (void) | The p99 includes a profiler's pause |
| HTTP | 279 / 1,275 | 220 / 1,199 | 192 | 12.4 (void) | The relay was as late. Full pools, with 17,627 descriptors |
| HTTP | 56.4 / 166 | 18.0 / 131 | 222 | 6.2 (void) | The host took 4 to 6 cores as steal time |
| HTTP | 38.1 / 58.9 | 4.2 / 23.2 | 236 | 1.6 | No steal time |
| 30,000 streams | 38.2 / 247 | 4.2 / 219 | 220 | 1.9 | A profiler's pause. In 15 of the first 16 seconds the p99 was 40 to 44, and 6 to 9 for reads |
| 30,000 streams, 3 processes | 39.5 / 105 | 5.5 / 75 | 232 | 2.3 (void) | Up to 1 core of steal time |
| 30,000 streams, one failover connection | 87.5 / 568 | 51.1 / 555 | 225 | 6.4 (void) | 1 to 9 cores of steal time |
| Unary gRPC | 40.3 / 294 | 5.6 / 228 | 200 | 7.5 (void) | The relay was late too, and a profiler ran. In the first 16 seconds the p99 was 45 to 58 |
| Unary gRPC | 66.9 / 221 | 25.0 / 174 | 198 | 8.2 (void) | 3 to 8 cores of steal time |

With 30,000 connections the worst seconds coincide with ZGC cycles in a hot replica or the generator.
The likely cause is that every pointer of a connection takes the load barrier's slow path once after
each phase, which on a shared connection is spread over thousands of requests.

## Not tried
- HTTP pipelining would save sockets, but a read of 2 ms would wait behind a write of 35 to 300 ms.
- More generator event loops for 30,000 connections, where each is 52% busy. Its only run was the one
  whose child exited.
- Netty's object recycler off. It has about 7% of unary gRPC's event loop time.
