# Single requests: their cost, and callers that retry at once

All runs had three cores of a machine with a load average of 40 to 70, so CPU times are more reliable than latencies. "Before" is ad799ac5.

## The cost, against an echo server
`tools/request-cost/compare.py --connections 1000 --rate 12000 --warm-up 14 --seconds 4`, with TLS, one replica on two cores, and the load on the third. The echo server returns bytes and parses no HTTP.
Builds alternated twice, where three times were intended. Cells are µs a request in each run, without the compilers.

| | Before | After |
|---|---|---|
| Echo server's event loop | 23.8, 22.6 | 23.4, 25.8 |
| Gateway, HTTP: the process | 66.6, 63.0 | 49.2, 49.8 |
| Replica, HTTP: the process; its client loops | 69.1, 70.2; 33.5, 32.5 | 72.0, 74.2; 35.2, 34.2 |
| Replica, unary gRPC: the process; its client loops | 83.9, 81.1; 67.4, 66.7 | 68.6, 69.9; 35.3, 38.5 |

**The target of 1.5 times the echo is missed:** a gateway takes 2.0 times, and a whole replica, with its log and inventory, 3.0.
The client loops' 1.4 flatters the replica, because its protocol thread runs them for part of the time. The same lending exaggerates the unary gain in that column.

The roofline is the echo's 23 µs: one `recv`, one `send` with its loopback delivery, and two TLS records. Both servers use BoringSSL and epoll.
A gateway's profile, before the route index, is flat above that:

| Part | % of the loop |
|---|---|
| `send`; `recv` | 18.5; 4 |
| TLS, with Netty's handler | 20 |
| URL and JSON to a request; Netty's HTTP decoder; the token | 9; 5; 2 |
| The response's JSON and head | 12 |
| The upstream client | 11 |

| Change | Gain |
|---|---|
| One upstream client on each loop of a gateway | 15 µs: the upstream thread's 19, less 4 in the loops |
| Unary calls on Netty's HTTP/2 streams, without grpc-java | 67 to about 56 µs in the loops (one run, at 15,000 a second) |
| A unary response as one buffer, and no empty flush | The rest of the unary gain. They were 20% and 5% of the profile |
| No digest for a repeated token; routes indexed by length | **None measurable.** HTTP at a replica was 3 to 4 µs slower afterwards, in a build that also has other new features |

Not tried: io_uring, since the entry into the kernel is under 2% and the rest is TCP; a parser from HTTP bytes straight to the protobuf encoding, which might save 10%; forwarding responses unparsed, 3%; one encoding for equal summaries.
The target needs about 14 of a gateway's 26 µs above the echo, so no single one of these reaches it.

## The 1.3 cores of 2,000 requests a second
While any call was in flight, the Java client probed each of its connections after 500 ms of silence: 12,000 probes a second for a region's 6,000 connections. Each translated the whole status.
Now idle connections share the probes of 16, and a probe takes a cached status. With 3,000 connections at 2,000 requests a second, a replica's client loops fell from 43% to 25% of a core, and the read p99 from 23 to 7 ms, in one run each. The two changes were not measured apart, nor at the original scale.

The benchmark's HTTP clients had opened connections only on demand, so `--connections` was just a limit. They now open all and use them in turn. The generator takes about 70 µs a request at 6,000 a second.

## Plain gRPC stubs (HANG-170)
A unary call now starts after the rest of the socket's input, so a cancelled one costs only its frames, and a backlog is served newest first.
A real stub saturates its own event loop before a replica, so `tools/retry-storm` gained `frames`, which sends a stub's frames cheaply. One replica had half a core, the deadline was 300 ms, and each cell is one run.

| | Before | After |
|---|---|---|
| Capacity, calls a second | 15,000 | 45,000 to 60,000 |
| A real stub at 15,000 a second | 0 to 3,200, and none for 5 s afterwards (journal/admission.md, with three replicas) | All answered |
| `frames` at 70,000 to 150,000 a second | Not run | **0 answers**. They resume 0 to 1 s after the excess |

So the collapse remains above the new capacity. A stub's queue is first in, first out, and drops a call only at its deadline. Once attempts arrive faster than a server discards them, that queue stands, and every call leaves it nearly expired.
Fewer streams or quicker refusals only move the attempts. With several connections a server could stop reading some and serve the others; that is not built. Neither the discard rate nor the gain of the order by itself was measured.

## Plain HTTP callers
`pool` closes a connection at each timeout. Without TLS it did not collapse: 8,000 to 14,600 answers a second of 45,000 offered, and a normal rate 3 s later.
With TLS it does: 400 to 1,000 a second, of which the first did not recover. The tool's own handshakes saturate it too, so the server's part is unknown.

| Attempt | Answers a second with TLS, in the storm |
|---|---|
| None | 400; 950 |
| Pause accepting while a loop lags, and close old connections once callers give up (0af4e84e) | 34; 56. No gain without TLS |
| No handshake for a connection that its caller has closed | 166 (the second setting) |

Both were removed. I had expected the first to keep the open connections responsive. Probably its quick closes only made callers retry sooner.

## The gateway's 1,782 unknown outcomes
The history has one kind of unknown outcome, 4,287 times with the warm-up: the Java client's own refusal, "the replica is not accepting more requests". The report counts each as 15 s, but they ended within 0.8 s, and none was lost.
A client's queue or window for a gateway was full, and its retry budget was spent. Such a request now goes to an equally near endpoint that has room.
Two runs with that rate and warm-up, but with 2,000 connections in rotation, had no unknown outcome, and the one that was sampled used both gateways equally. The use of a single gateway did not recur, and is not explained. A cold gateway's slow probes may have ranked it as distant.

## Gateways
A wrong guess: Netty's ticker has another origin than `System.nanoTime`, so the first forwarded deadlines never expired. The callback now gives the remaining time.
A new stream waited for an upstream heartbeat, which proves that the event's map is past the barrier. The gateway now resumes its upstream stream on a new connection instead: eight joins took 22 to 36 ms. A filtered feed read was rejected, since it would race with the stream.

HANG-73 needed only that a replica reads a GET's body before it refuses it, so that the padded probe measures the uplink over HTTP too.
