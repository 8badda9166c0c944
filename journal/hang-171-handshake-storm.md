# HANG-171: HTTPS callers sustain an overload with their handshakes

**Fixed** on Linux. **Found by** [a load test](single-requests.md#plain-http-callers) (a model). Four earlier attempts failed ([two](single-requests.md#plain-http-callers), [the third](independent-test-edge.md), [the fourth](edge-cost.md#hang-171-a-short-accept-queue)).

**Symptom.** Callers that replace a connection at each timeout of 300 ms, and retry at once, got no answers, also after the excess had ended. A cold replica with half a core never got out of that state at 1,000 requests a second.

**Cause.** Three things, and ending only one or two of them gains little:
1. The kernel's accept queue of 4,096 is first in, first out. At 3,600 accepts a second it held over a second of connections, so the open ones were about to time out. A counter showed 1,300 handshakes a second, and almost no request after them.
2. Accepting, setting up and closing connections that would never get a handshake took the rest of the time.
3. A poll ran all its handshakes, so the few open connections timed out too.

**Fix.**
- `TlsAcceptFilter` drops a connection that was closed in the accept queue. After 256 in a second it shortens that queue to 64 for 5 s.
- A listener takes only one open connection in a poll while its loop has waiting handshakes.
- `HandshakeQueue` starts handshakes in slices of 2 ms between polls, the newest first. `DeferredHandshake` holds the ClientHello until then, and notices a close.

One replica had half a core, and five pools with 10,000 connections had six. Each row is one run, of 40,000 requests a second and then 3,000.

| Build | Answers a second in the excess | After it |
|---|---|---|
| Unchanged | 0 | 0 |
| The handshake queue alone, twice | 19 to 38; 0 | 24 to 619; 0 |
| The same with twelve pools on 14 cores | 120 to 546 | 1,852 to 3,712 |
| The queue, and 8 accepts in a poll | 0 | 0 |
| The queue, and dropping closed connections; the same profiled, with twelve pools | 220 to 850; 48 to 368 | 462 to 4,815; 531 to 843 |
| The queue, and a backlog of 256 | 6 to 363 | 851 to 3,005 |
| The queue, dropping, and a backlog of 128 | 0 to 50 | 1 to 381 |
| The same with 8 accepts in a poll | 1,866 to 3,957 | All |
| The same with a backlog of 32 | 2,601 to 4,952 | All |

The handshake queue alone passed the bug's test, and I had expected it to be the fix. I then suspected the loop's task queue, but it held only about a thousand tasks.
A short backlog and 8 accepts cannot be permanent: they would bring back [HANG-360](hang-360-one-accept-per-poll.md). So the first follows the callers' timeouts, and the second the waiting handshakes. [The alternated runs](edge-under-load.md#retry-storms) have the result.

**Cost.** While the backlog is short, a patient caller whose attempt the kernel ignores waits a second for the next. Anybody who can connect can cause that, as they can fill the long queue. Without epoll only the handshake queue applies.

**Tests.** `RetryStormTest.connectionsThatTimedOutInTheAcceptQueueCostNoHandshake` passes unchanged. `TlsAcceptFilterTest` and `HandshakeQueueTest` are new. Only `tools/retry-storm` covers the smaller batch of accepts.
