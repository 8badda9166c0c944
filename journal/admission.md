# One admission rule

## Problem
Five mechanisms estimated capacity: credits with their controller, a byte limit after timeouts, the execution window, command costs and the proposal order.
None bounded the leader's uncommitted bytes by its commit rate, so retries sustained a backlog on slow links (HANG-26). None knew that a caller had left, so callers with short deadlines kept a gateway near zero.
The window's slow start also delayed every opening.

## Decision
`WorkLimit`: a congested queue holds what it has completed within its target latency. It has three users: the gateway, the leader's uncommitted bytes, and its unapplied commands.
Each user still has its own test for congestion, and the code is no shorter than before. [The manual](../docs/protocol.md#overload) has the rules.

One scalar for bytes and execution time was rejected by arithmetic: an opening needs 8 MB/s of bytes at once, while execution must stay within 167 ms.

## Slow links
`BacklogAttributionTest`'s 4 MB at nine gateways, with one queue of 20 Mbit/s for all of a replica's traffic. Each row adds to the one above. The counts are writes of 900 bytes that had succeeded, of 4,428, with one seed.

| Attempt | Result |
|---|---|
| A window of the design rate for one commit, then 1 s of the measured rate | 0 after 24 s. The queue delayed heartbeats, which inflated the round trip and with it the next leader's window |
| Every replica notices late commits; a target of 400 ms | 0 after 24 s. A tail that commits at once looked like a high rate, and a wait for witnesses like slow disks |
| Late completions count in proportion; the round trip is frozen under congestion; any write timeout congests its gateway | 3,217 after 20 s, and all after 28 s. With 1,200 bytes only 1,095 of 3,321 after 30 s |
| A target of 200 ms, and batches divided by bytes | 1,811 after 20 s: proposals were served just before their timeout. A leader with a slow uplink was no longer replaced |
| 400 ms again; proposals older than 3.5 s go last; a gateway's minimum is 32 KiB (chosen) | 3,301 after 20 s, and all after 30 s. With 1,200 bytes 3,317 after 30 s |

The first window still costs one election there, and no write succeeds for about 7 s. Afterwards the shared queue makes each leader seem slow, so it hands off about every 3 s until the backlog ends.
`LinkHealth` now counts a congested window as a backlog, since the excess no longer waits on the links. The wait of the oldest proposal was tried as that signal, and failed once gateways shed load.

## Execution cost
A command's cost is unknown until it commits. The missing input is now `StateMachine.estimateCommandNanos`. Without it, a kind of command (first byte, power of two of the length) starts with 16 commands.
Commands that a session suppressed first lowered their kind's mean, which let 385 commands of 15 ms in at once. They no longer count.
Two bytes for the kind were rejected by reasoning: where the second is data, no kind would ever be warm.

**What no design can end (HANG-30, HANG-53).** Take two runs with equal commands up to an index, in one of which the later ones are costly. A leader has no other input before they commit, so it appends as many in both.
To carry `r` commands a second it must have `r` times a commit's latency in flight, and every committed command must run. So a state machine that gives no estimate either has a low rate, or gets one large window of costly commands that resemble its recent cheap ones.
That window is now up to about 3,072 commands or half a second's, where it was a quarter of a second's: a rate of 100 to 6,000 a second leaves a larger one than before. `AppendWindowTest.costlyCommandsThatResembleCheapOnesGetOnlyOneLargeWindow` has the safe behaviour.

## Callers that have left
Dropping an abandoned write at its resend freed its charge while its copy was still queued. No answer was then observed, and the gateway stayed at 6 answers a second. It now stays charged until its answer or its term's end.

On real processes the gateway's rule was not enough, because the queue was in the client and the sockets. `TimeoutWindow` applies the same rule in the Java client.
`tools/retry-storm` ran against three replicas on one core beside a busy loop, on a saturated machine, once each, with a deadline of 300 ms. Capacities are rough. Cells are answers a second in the last 6 of 8 s.

| Interface | Capacity | Offered | Gateway's rule alone | With `TimeoutWindow` |
|---|---|---|---|---|
| Stream | 60,000 | 180,000 | 700 | 56,600 |
| HTTP | 6,000 | 18,000 | 0 | 6,000 |
| Unary gRPC | 5,000 | 15,000 | 0 | 4,500 |
| A plain gRPC stub | 5,000 | 15,000 | 0 | 0 to 3,200, and none for 5 s afterwards |

The earlier code answered 0 in that stream run. After an outage of 5 s at 30,000 a second, it answered nothing in the 9 s observed; now the second second has the full rate.

The stub is a miss. Its calls wait in its own queue and in the socket until they have nearly expired, and refusing a unary call costs about as much as answering it.

## Other faults
| Fault | Decision |
|---|---|
| HANG-62 | A session remembers the sequences that had not arrived when a later result was dropped. It forgets those below one that it answers as expired, since a caller may then replace its id. Logs before protocol 4 keep the old rule |
| HANG-64 | The reserve is for each client and kind, and lies beyond the fixed bounds |
| HANG-73 | A probe of 32 KiB on the second connection measures the uplink. Progress messages from the replica would have needed a change of all three interfaces. HTTP still waits for 80% of the timeout: a replica refuses a GET at the first byte of its body, so padding measures nothing |
| HANG-27 | The case of the name varies each second, which misses the JVM's cache. Its reader of `jdk.net.hosts.file` rejects other spellings, so that file is read directly |
| A load balancer | The client finds a ready replica on a new connection before it leaves the old one. Reconnecting blindly would fail pinned calls and move every attempt during an election |
| A full pipe | `serve` replaces standard error with a bounded queue. An asynchronous appender would have missed uncaught exceptions and the final error message |

## The congestion rule

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

One rule (`WorkLimit`) governs admission: **a congested queue holds no more work than it has completed within its target latency.**
Congestion ends 2 s after the limit last held work back. Few completions lower a limit only while half of it is in use.

Messages between replicas are handled before clients' requests, heartbeats have their own
connections, and `/v1/status` does not pass through the protocol thread.

## The expected time of a command

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

| Command | Expected time | Admitted at once |
|---|---|---|
| The state machine estimates it, as the inventory does for buyers' commands | That estimate, or the measured mean if it is higher | All that fit |
| Any other | The recent mean of its kind: the same first byte, and a length with the same power of two | 16, plus 2 for each recently executed one of its kind. While that is used up, the next 256 give 12 each |

Costly commands that have no estimate, and closely follow many cheap ones of their kind, therefore get one large window.
