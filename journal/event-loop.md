# One thread for the protocol and the replica sockets

## Problem
The core is single-threaded. Every hand-off between a socket thread and the core would add a queue
and a wake-up to each hop of a commit or read round, and would make "flush once for each batch of
input" hard to arrange. The options below were compared by reasoning; none was benchmarked against
another.

## Options
| Option | Assessment |
|---|---|
| Netty I/O threads, and a core thread behind queues | Encoding and system calls run in parallel with the core, but each message crosses threads twice. Nine replicas on one machine would also run many more threads than cores. |
| A standard Netty event loop, with the core's flush as a task | No hand-off, but Netty decides the order of I/O and tasks, so a timer task can run after a pause before the sockets are read. |
| `ManualIoEventLoop`, driven by our own loop (chosen) | No hand-off, and the order of an iteration is explicit in `ProtocolLoop.runIteration`. |

If the leader's eight socket writes become the bottleneck, `Transport.writeQueuedMessages` is the
one place to move to another thread: the frames are already encoded there.

## Details that matter
- **Outcomes are delivered last**, after the socket writes and the status. A callback cannot delay
  replication, cannot re-enter the core, and sees a status at least as new as its outcome.
- **The status is rebuilt in every iteration.** Publishing only on a change would need protocol
  knowledge in the loop. The cost is one record for each replica in each iteration.
- **The transport's clock counts at most 100 ms for each tick.** A paused process therefore does not
  time out its own connections when it resumes.
- **Keepalives are not request and reply.** With replies, a 3 s timeout would have to cover the
  round trip. Each end sends after 250 ms of silence instead, so the timeout covers only a gap.
- **A send buffer gives Netty one batch at a time.** The first design wrote a 16 KiB buffer in every
  iteration. On a stalled connection, a 32 MiB bound on the bytes would then have allowed gigabytes
  of nearly empty buffers.
- **Messages follow the handshake without waiting for the answer.** It saves a round trip at each
  reconnection, and the receiver decodes nothing before it has accepted the handshake.
- **Unidentified connections are evicted oldest first.** Refusing the newest would let 128 idle
  sockets lock the peers out.

## Measured
Three processes over loopback on a busy shared machine, with fsync, a counter as the state machine,
and about 2,000 requests a second (20% writes) through a follower: once warm, the median read took
0.2 ms and the median write 1.2 to 1.4 ms. Pausing the other follower for 2 s closed no connection.
After a pause of 5 s its peers had closed theirs at 3 s, and it timed out none itself. Neither pause
failed a request or caused an election. Throughput was not measured.
