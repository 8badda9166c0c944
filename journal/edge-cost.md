# Single requests at gateways: cost, scaling and overload

Four gateways answered 113,000 of 200,000 requests a second, and doubling them gave 1.6 times the throughput ([the figures](figures-of-the-grown-system.md)).
All runs here have TLS and 12 cores of a 32-core virtual machine whose other cores were busy. Consecutive runs of one build differed by 15%, so the comparisons ran both builds **at the same time**. Unless stated, the load is `workloads/gateway-peak.yaml --api http` with 4,000 connections for each gateway.

## Where the time goes
At 50,000 requests a second, before the changes, by async-profiler:

| Part | A gateway's loops, % of 55 µs | The generator's loops, % of 69 µs |
|---|---|---|
| `send`, `recv`, `epoll` | 29 | 27 |
| TLS, with Netty's handler | 16 | 14 |
| HTTP and JSON | 21 | 29 |
| The rest: the client library, the memory budget, Netty's pipeline | 34 | 30 |

The generator's timer threads add 16 µs, over half of it in sleeping and waking. Apart from BoringSSL no function has 6%. The hottest Java methods only follow pointers, which suggests cache misses: a connection is used once in 120 ms.

## Changes
| Change | Gain by itself | Kept |
|---|---|---|
| The JVM's own inlining and uncommon traps at gateways | 7 and 8% of the loops' time in two pairs. In `tools/request-cost`, 52.5 and 55.9 µs against 59 to 69 in six runs; inlining alone 53 and 61, traps alone 56 and 56 | Yes |
| The HTTP client converts JSON through the protobuf encoding, without reflection | Its conversions fell from 23 to 17% of the profile, with the next row | Yes |
| That, and the same options in the generator | 68.5 to 59 µs, and 64 to 56.5, in two pairs. The options alone gave 6% in consecutive runs | Yes |
| A poll takes at most 256 sockets, and a full one is followed by the next at once | One loop at saturation: 23,100 to 24,300, and 21,500 to 22,700 a second. At 20,000, the write p99 fell from 328 to 137 ms, and from 209 to 130 | Yes |
| A striped counter for the memory budget | None: its 2% of the profile stayed, so contention was a wrong guess | No |
| Huge pages for `malloc` | None at a gateway | No |
| The parallel collector with huge pages in the generator | 11% less CPU time, but a p99 of 73 against 40 ms, in one pair that the other run's check disturbed | No |

A saturated loop used to read all its sockets, forward the requests, and then wait for all the answers together, which left it idle for 10 to 24% of the time. Now it is 12%.
Replicas keep their compiler options, which protect an opening ([the surge](surge.md)). At gateways the traps made no consistent difference to [an opening with watchers](paced-fan-out.md).
One run before the bounded poll, near saturation, had a p99 of 5.3 s in its first second. I did not trace it.

A differential run of 14,100 random requests and responses, 2,078 of them malformed, compared the old conversions with the new. It found that the new reader lost a transaction's `purchased_order`, which is fixed and tested. Requests with sections were exempt, since the new writer omits their default values.

## Doubling
Gateways with one loop each (`SUNLOG_REPLICA_JAVA_OPTIONS=-XX:ActiveProcessorCount=2`) leave the generator enough cores. Both pairs precede the bounded poll.

| Offered to each | One gateway | Two | Ratio |
|---|---|---|---|
| 34,000 | 24,242 | 46,755 | 1.93; 1.85 in the last 6 s |
| 30,000, beside a build | 21,689 | 41,463 | 1.91; 1.76 in the last 6 s |

So the earlier 1.6, with the generator on 12 cores, was probably the machine's limit. Four gateways were not run.

## Overload
The unknown outcomes are quick refusals. In the last 6 s of those four histories, every one is the Java client's `overloaded`, with a median of 0 ms, a p99 of 267 to 290 and a maximum of 635. The API reports a refusal as an unknown outcome, and the report counts each as 15 s.
A gateway itself refuses nothing here: each connection has one request, which waits in its socket. Answers took 0.5 to 1.0 s at the median, which includes up to 500 ms in the client's queue.

## What stands in the way
| Target | State | Obstacle |
|---|---|---|
| 200,000 a second within 15 ms of the floor | **Not reached** | One machine. At 50 to 60 µs the gateways need 10 to 12 cores. The generator needs 14 to 16, and three replicas with the relay about 3: 27 to 31 of 32. A gateway at 70% load already has a p99 of 12 to 21 ms above the floor. It needs the generator on another machine |
| At most 1.5 times the echo server | **Missed**: 2.2 at a gateway, and 4.1 for a whole replica | See below |
| 30,000 connections within 8 ms, without gateways | Not run again | A replica's cost is unchanged: 95.5 µs before and 90.5 after, in one pair |

`tools/request-cost/compare.py --connections 1000 --rate 15000`, with three server cores, three times: the echo server 25.9, 23.6 and 25.9 µs; a gateway 55.0, 57.6 and 53.0; a replica 98, 103 and 106, of which 32 are its protocol thread and its log's syncs.
The target is 38 µs, which leaves 13 beyond the echo. HTTP and JSON take about 12, and the upstream request and the rest 18. The echo server also replies at once, while a gateway returns to the connection later.
Batches matter more than any one function: a loop takes 36 µs a request at saturation, and 46 at 20,000 a second. The remaining design is one handler for TLS, HTTP and the budget that parses straight to the protobuf encoding. It was not built.

## HANG-171: a short accept queue
If 4,096 connections wait to be accepted, their callers' 300 ms can pass before their handshakes start. With a shorter queue the kernel drops the excess at no cost.
One replica had two cores, and `tools/retry-storm pool` four, with 9,900 connections. After a warm-up it offered 100,000 requests a second for 6 s, and then 3,000.

| `SO_BACKLOG` | Answers a second in seconds 2 to 6, in each run |
|---|---|
| 4,096, the default | 6,200 to 9,200; 18,500 to 23,800; 6,100 to 9,900 |
| 512 | 0 for 2 s, and then up to 17,800 |
| 128 | 23,100 to 33,700; 28,900 to 33,800 |

Every run recovered when the excess ended, so the lasting collapse did not appear with a warm tool. With 128, a gateway's kill with 6,000 reconnections was no slower: a delay p99 of 4.0 against 4.7 s, which the watchers' own handshakes probably set.
It was not kept. The run with 512 is the worst, which the explanation does not predict, and a burst of real connections would wait a second for each dropped SYN. It is the most promising attempt so far. **HANG-171 stays open**, and HANG-170 was not attempted.
