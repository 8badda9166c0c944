# CPU budgets for callers without a token or with a rate limit

## The problem
Memory was charged to connections, but the event loops' time was not (SECURITY-340 and 344). A caller without a token, or with a token limited to 100 requests a second, could take all of it in at least ten ways.
The goal was that other callers keep 80% of their sales, at replicas and at gateways.

## Options
| Option | Why not |
|---|---|
| gRPC's limit on resets, and a count of refused streams | Not built. Stubs reset every call that misses its deadline, so it would close healthy connections in an overload. It also covers only the floods that are known |
| Counting a large response as several requests | Not built. A range of 100 KB is cheap and a seat map of that size is not, and it changes what `requests_per_second` means |
| Measuring elapsed time | Not built. A garbage collection or a busy machine would be charged to whichever connection was being read |
| Closing a connection at once beyond 256 requests without a token | Built. The flood reconnected, sent 391 MB in 15 s and left 67% of the sales |
| **Measuring the thread's CPU time, and pausing the socket** | Chosen. It needs no list of costly frames, and a false positive costs a delay, not a request |

A budget belongs to a token, since one for each connection would multiply. A connection's delay is its cost divided by the share, times a factor that grows with the budget's debt.
The factor settles at the number of heavy connections, so a health check of 0.1 ms beside four floods owes a few milliseconds.

## What pausing alone missed
- A pause acts after a read, and one read can hold thousands of calls. Without a token, the 129th ends the connection, after a second in which nothing is read.
- The cost of a seat map is mostly on the protocol thread or in a gateway's upstream parser. That part is charged as 50 ns a byte. Seat maps, and large or compressed requests, are refused while the budget is exhausted, which also holds for a caller that reconnects.
- A compressed batch of 200 bytes holds 100,000 requests, and went on in tasks during the pause. Those tasks now wait too, and the time is checked before each one.

## Figures
Four flooding connections ran for 7 s beside four buyers that each order 20 times a second. Three replicas, a gateway and the flood shared four cores of a busy machine. Each figure is one run, as a share of the planned sales, at a replica and at a gateway.

| Flood | 0.1.0 | Pausing alone | Final |
|---|---|---|---|
| Pipelined HTTP requests, no token | 1%, 3% | 99%, 99% | |
| Malformed health checks, no token | 2%, 1% | 97%, 99% | |
| The OpenAPI document, no token | 49%, 82% | 99%, 99% | |
| An unknown method on a new connection every 20 ms, no token | | 94%, 97% | |
| PING frames, or health watches, no token | | | 99%, 99% |
| Resets, limited token | | | 99%, 100% |
| JSON bodies of 1 MB, limited token | 7%, 9% | 84%, 97% | 96%, 100% |
| gzip messages of 4 MB, limited token | 9%, 10% | 89%, 94% | 99%, 99% |
| Compressed batches, limited token | 44%, 31% | 64%, 94% | 99%, 100% |
| Seat maps over HTTP, limited token | 59%, 19% | 73%, 54% | 88%, 94% |
| Seat maps over gRPC, limited token | 51%, 37% | 97%, 49% | 98%, 87% |

The rows of PING frames, resets and gzip messages are from just before the last change for batches. That run had 60% and 52% for batches, since tasks were deferred only after a whole read, and 84% and 79% for maps over gRPC.
The tester's own flood left 1,125 sales, beside 1,127 at another replica.

## Cost
A budgeted connection reads the thread's CPU clock about eight times for each single request, at up to 0.5 µs each. Other connections pay two volatile reads for each of those pairs.
These are a replica's microseconds of CPU time for each sequential HTTPS read, in three alternating runs. The machine was too busy to show a difference that small.

| Read | Token | 0.1.0 | Final |
|---|---|---|---|
| One seat | No limit | 70, 97, 106 | 82, 121, 104 |
| One seat | Limited | 89, 140, 116 | 160, 137, 101 |
| 100,000 seats | No limit | 716, 616, 614 | 531, 516, 514 |
| 100,000 seats | Limited | 506, 468, 408 | 480, 461, 412 |

## Limits
- A token's burst of one second's requests is admitted before any of their costs is known. With maps of 24,000 rows that is one to two seconds of work, once, and it is most of the loss in the last two rows.
- TLS handshakes are not charged: 30,000 clients that reconnect after a failure must not wait.
- A connection counts for the last valid token that it presented, so a proxy that mixes callers on one connection mixes their budgets.
