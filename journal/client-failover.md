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

## Silent and slow gateways, and the retry budget
**Problem.** With the leader's neighbour silent, half of the region's requests waited for the 500 ms liveness timeout: a worst-second p99 of 664 ms.
A starved or lossy gateway kept its share, because the minimum round trip hides both. In overload, 100,000 requests a second caused 270,000 refusals.

| Option | Verdict |
|---|---|
| Copy each request after a percentile of its latency | Not built. Writes take 20 to 300 ms and an election holds all of them, so it copies in healthy runs |
| A 50 ms liveness timeout | Not built. A pause of a region's host would send everything to another region |
| Probe after 15 ms of silence; move after 25 ms and 3 round trips more, if an equally near gateway has responded meanwhile | Chosen. With 10 ms ticks, no request waits over 60 ms on the simulated clock |
| Route by request latency | Not built. A healthy gateway's requests wait for its slow neighbour too, and an avoided gateway has no samples |
| Rank by the probes' p95 | Not built. The busier gateway always has the higher one, so all clients would alternate |
| Keep the minimum for nearness, and lower a share gradually with the p95 | Chosen. It cannot see a slow protocol thread, because the client loops answer probes |

- A probe that takes 300 ms also stands for the two that were not sent meanwhile. Otherwise a stall is one sample.
- Silence probes back off, or 30,000 waiting clients would send 1.5 million a second during an election (arithmetic).
- The budget follows the client's rate. A fixed bucket would never limit 30,000 slow clients, or would fail a fast one in a brief overload.
- Failovers and retries after `timeout` or `no_leader` are free: an outage of 6 s would empty the budget and fail requests that have 9 s left.
- The refusal after 500 ms in the send queue stays, and goes through the budget. Without it, a replica that stops reading makes every request wait for its whole timeout.

On the simulated clock, a cluster that refuses everything gets at most 1.2 attempts for each request, and a refusal of 500 ms fails none.
A gateway that delays a third of its responses by 25 ms has no share after 2 s. Neither rule was measured by itself on real processes.

The JavaScript example waited 8 s at each replica, so a silent region of two used up its 15 s. It now sends a copy to the next replica each second.

Frankfurt's sale at 40,000 operations a second, with three of `failover.yaml`'s faults, on a busy machine (load average 23 and 29). The survivors' floor is 21 ms. The 664 ms above were measured in Tokyo.

| Run | Neighbour silent: worst-second p99 of writes, reads | Write outage, leader silent | Leader killed |
|---|---|---|---|
| This client, before the fast election | 116, 81 ms. A second before the fault also had 115 ms for writes | 1.41 s | 1.40 s |
| With the fast election, another seed | 79, 81 ms | 0.60 s | 0.39 s |
