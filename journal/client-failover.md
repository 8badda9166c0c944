# How the client detects a dead gateway

**Problem.** During an election a healthy gateway holds requests for 2 to 4 s. A paused or silently
cut gateway looks the same to a request. Round trips range from under 1 ms to 1 s.

| Option | Verdict |
|---|---|
| A timeout for each attempt | Below 5 s it resends every pending request during each election: 160,000 at 40,000 a second. Above 5 s a paused gateway costs that long. Kept only as an 8 s backstop |
| HTTP/2 keep-alive pings | grpc-java allows one every 10 s at most, and they say nothing about readiness |
| Status probes on the request connection | Chosen. One mechanism gives liveness, readiness and the round trip on all three transports |

The numbers above are arithmetic; only the chosen option was built, and its constants are not tuned
by measurement yet.

- Any response counts as liveness, and a probe goes ahead of the unsent requests, so a backlog is
  not mistaken for a failure.
- Silence accumulates per tick, by at most 50 ms, so a pause of the client's own process is not
  blamed on the replicas.
- Pending requests leave a gateway that is not ready only when both its state and the other
  gateway's are 1 s old. Idle gateways are probed every 500 ms, so at the start of an election their
  last status still says ready.
- One event loop owns all calls. They share one timeout, so a linked list in submission order
  replaces per-request timers.

**Unknown writes and the window.** If `first_unanswered_sequence` passed a write that timed out, the
server could drop the result that a resend needs. If the write blocked the window until resent, one
ignored timeout would stop the session. So it stays unanswered until a new write needs its slot.
