# Batches from the socket to the gateway

## Problem
Each request was registered three times on the protocol thread, and its result returned through that thread.

## Design
A client loop admits, validates and encodes requests in a `RequestChannel`. Results return by position, from
whichever thread has them. A write is answered only by an entry of its own batch. That removed the estimate of a
result's age, which could overstate a hold's lifetime.

One batch for each clock token would leave HTTP reads alone in their batches. Similar tokens are combined instead, to the
strictest of their conditions.

## Measurements
One replica and the load generator on an 8-CPU virtual machine. The figures are microseconds of thread CPU time for each
operation, over 8 s of one run. Several runs were void for latency, and differences under 15% mean little.

| Code | Interface; operations a second | Client loops | Protocol thread | All but the compilers |
|---|---|---|---|---|
| Before batches of entries, reads and requests | Stream; 100,000 | 10.1 | 5.2 | 22.5 |
| With them, and the faster inventory | Stream; 100,000 | 7.6 | 2.5 | 16.6 |
| And responses encoded directly | Stream; 100,000 | 7.1 | 3.5 | 18.5 |
| The same | Stream with TLS; 100,000 | 7.1 | 3.2 | 16.4 |
| The same | Stream; 250,000 | 5.3 | 0.6 | 9.7 |
| 116c2e3 | Stream; 300,000 | 5.3 | 0.5 | 9.1 |
| 116c2e3 | Unary gRPC; 20,000 | 62 | 19 | 100 |
| 116c2e3 | 9,000 streams; 20,000 | 84 | 15 | 119 |
| 116c2e3 | HTTP; 20,000 | 86 | 14 | 128 |
| JSON's common fields without reflection | HTTP; 20,000 | 94 | 18 | 128 |
| And a longer socket interval for several loops | HTTP; 20,000 | 91 | 14 | 133 |

Serializing message objects was 16% of a client loop's profile, but direct encoding shows no gain beyond the noise.
Neither do the two HTTP changes. An HTTP request spends a third of its loop's time in system calls, 15% in parsing the
route and the JSON, and 11% in writing JSON. Eight loops on 16 cores or more follow from 5.3 µs at 400,000 a second; they
were not compared with four.

One run of the second row's code at 250,000 a second answered only 100,000, with the replica at 0.85 cores. The load
process was probably the limit; that was not established.

| One run each | Before | After |
|---|---|---|
| `EmbeddedBenchmark`, 1,000 in flight: writes; reads a second | 98,000; 483,000 | 684,000; 2,179,000 |
| The same with one in flight | 416; 1,886 | 444; 1,138 |
| `PipelineBenchmark` against cffc894, one session: records of 16 bytes; of 1 KiB, a second | 123,000; 60,000 | 170,000; 97,000 |

The slower sequential read is unexplained.

## The exact rules of a loan

These rules were in the manual until its architecture page was shortened. They describe release 0.1.0.

| A loan | When |
|---|---|
| Begins | The loop polls, execution is on the protocol thread, and the threads together use at most 110% of a core |
| Ends | The loop has had no request for 30 ms, or the gateway has fewer than 16 in flight |
| Ends, for 2 s | The protocol thread has used 80% of a core for 100 ms or 95% for 10 ms, the replica is busy, or a turn has taken 20 ms. That turn leaves its remaining sockets, tasks and responses to the loop's own thread |
| Ends | The protocol thread has not run the loop for 100 to 200 ms, so a hung replica still answers its health checks |
