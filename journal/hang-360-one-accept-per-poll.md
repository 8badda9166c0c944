# HANG-360: a replica accepted one connection in each poll

Found by an independent tester (a model), on nine machines with 30,000 HTTPS clients.

## Symptom

After the loss of the selling region, writes resumed within 1.2 s on open connections, but clients that had to connect waited up to 26 s, and 67 s after a restart of all.
The replicas were 34 to 50% idle, with over 1,000 connections in their accept queues. It needed no fault: beside 1,000 reads a second, 250 new callers a second delayed `/livez` by 24 to 31 s.
No figure of ours showed it, because all were taken on open connections.

## Cause

The listeners share the client loops, which poll at an interval of up to 8 ms while requests arrive. Netty 4.2.21's epoll listener continues to accept only if the new descriptor equals an attempted byte count of 1, so it takes one connection in a poll: 125 a second.
[An earlier entry](independent-test-edge.md) assumed 16, which holds only for NIO. The peers' listener has the same limit, but is not paced and has few connections.

## Fix

`AcceptBatchAllocator` makes every epoll listener, HTTP or gRPC, at a replica or a gateway, accept up to 64 connections in a poll.

| Option | Decision |
|---|---|
| An unpaced thread for the listeners | Rejected by reasoning. It empties the kernel's queue whatever the loops' load, so a region's handshakes all start at once and delay open connections. It also bypasses the deferral while memory is released |
| End the interval after each accept | Rejected by reasoning. A busy loop's poll takes milliseconds by itself, so the rate stays at a few hundred a second |
| 16 in a poll, as with NIO | 2,000 a second at the longest interval, or 9 s for 18,000 clients |
| 64 in a poll | Chosen. 8,000 a second is above what four cores can handshake, and a slower loop accepts less |

With three replicas on four cores, the last of 3,000 clients that failed over had its write answered after 1.4 s, instead of 23 to 29 s. `/livez` beside 250 new callers a second took 0.01 s. Each is one run. Requests take the same path as before.

## Test

`ClientLoopTest.acceptsABatchOfConnectionsInEachPoll` counts the connections of one poll: 1 before the fix.
