# Independent test of unary gRPC and of retry storms

An independent tester (a model) reviewed the server's own unary gRPC code, and tried to end HANG-170 and HANG-171. **Both stay open.**

## Unary calls
Python's grpcio 1.84 and raw frames from its h2 library called one secured replica and one gateway.

| Check, at each | Result |
|---|---|
| 47 methods with no token, an unknown one, and the roles read, feed and write | Each is refused or admitted as its role requires |
| A forced deletion inside a transaction | Refused |
| gzip; deflate; 5 MiB; malformed bytes; an unknown method; an expired deadline | Answered; `UNIMPLEMENTED`; `RESOURCE_EXHAUSTED`; `INTERNAL`; `UNIMPLEMENTED`; `DEADLINE_EXCEEDED` |
| Padded frames of one byte, and a response of 100 kB through a window of 3,000 bytes | The same states as grpcio gets |
| A truncated message, and truncated gzip | `INTERNAL` |

The review found two faults, now fixed:
- **Refusals for lack of memory were not charged, and preceded authentication.** A client that never enlarges its window could keep 4,096 of them on each connection, outside the budget (`ClientMemoryBoundTest.unreadRefusalsOfUnaryCallsAreCharged`).
- A compressed flag above 1 counted as 1, and a compressed message with the encoding `identity` gave `UNIMPLEMENTED`. Both give `INTERNAL`.

The new fuzz target `unary` had one finding in its first 575,273 inputs, also fixed: a status description that starts with a space threw an exception. I know of no call that produces one.

These differences from grpc-java remain: a call starts without its half-close, a second message is ignored, and no timer ends a call whose message is incomplete at its deadline. Such a call is charged, and reclaimed when memory is short.

Only read, not run: a revoked token is checked again when a call's request starts. The status cache's key has the readiness, which is computed for each request, and the role, term and leader; the client's failover reads only the readiness, its reason, the role and the id. A gateway repeats its nearest replica's last probe.
Not checked: drains with open unary calls, and Netty's leak detector.

## Retry storms
One replica shared a core with a busy loop, and `tools/retry-storm` had five cores of a machine with a load average of 30 to 70. The deadline was 300 ms. Each figure is the answers a second of one run.
Neither attempt was kept, and their code is not in the repository. [A later one](edge-cost.md#hang-171-a-short-accept-queue) shortened the accept queue.

**HANG-170: one backlog at a time.** A loop stopped reading each connection on which one read cancelled 64 calls before their start, except one, which had up to 1 s to catch up.

| 150,000 a second for 6 s, then 10,000 | Seconds 2 to 6 of the storm | The 4 to 8 s after it |
|---|---|---|
| Unchanged, 8 stubs, twice (the second storm had 5 s) | 0; 0 | 0; 0 |
| With only the charged refusals, 8 stubs, 5 s | 0 | 0 |
| With the scheduler, 8 stubs, twice | 0 to 886; 0 | 121 to 4,158; 1,515 to 4,007 |
| With the scheduler, 32 stubs | 0 | 0 |

So with several stubs, **answers do not resume when the excess ends**. With 32, the replica also closes connections for memory. Stubs did not reconnect in the first run of the first and third rows; the tool now does.
I had expected the connections that catch up to stay healthy. The scheduler did bring back a part of the answers with 8 stubs. Why no more is unknown: the compilers took part of the replica's half core, and I took no profile.

**HANG-171: newest handshake first.** Netty accepts 16 connections in a poll, which already bounds the handshakes' share, but the kernel's queue is first in, first out. The listener emptied that queue, dropped closed connections by `TCP_INFO`, and started 16 in a poll, 15 of them the newest.

| 40,000 a second, then 3,000; the capacity was about 12,000 | Unchanged | With the queue |
|---|---|---|
| 4,000 connections | 7,000 to 8,700, and recovery | 107 to 222, no recovery; 3,700 to 8,600, and recovery |
| 10,000 connections, partly beside a build | 0; 0. No recovery | 3,900 to 5,100; 3,200 to 5,100. Recovery |
| 10,000 connections, alternated after a longer warm-up | 0; 0. No recovery | 0; 0. No recovery |
| A cold tool at only 3,000 a second | 0; 0; 0 | 0; 0 |

The second row looked like a fix, and the third refuted it. The last row suggests that the tool's own handshakes can sustain the collapse, so the server's part is still unknown. The next step is a caller that replays a stored ClientHello.

`RetryStormTest` has an expected-to-fail test for each bug. Each shows one cause, and not the collapse: the accept queue passed the test of HANG-171, and a limit of 12,288 streams would probably pass that of HANG-170.
Its stub is a model of a first-in, first-out queue, so a fix by other means, such as GOAWAY, must extend the model.
