# The delay relay and the local cluster's JVMs

## Problem
Write latency is judged within 15 ms of a floor of 21 to 77 ms, and a write crosses the relay up to
four times. The relay must add a fraction of a millisecond a hop, without root (so no netem).

## Design
Netty on epoll. Each direction of a connection is a FIFO queue with one timer for its first chunk;
both sockets of a connection share an event loop. Everything that is due leaves in one flush.

- **A cut holds bytes.** Dropping them would corrupt the stream, which no partition does. Held
  bytes cross the link again after the heal, as retransmissions do.
- **A connect that is abandoned during a cut is dropped.** Otherwise the heal would deliver a burst
  of dead connections with stale handshakes, which a real network never does.
- **Long waits end with a short one.** Linux lets an epoll timeout overrun by 0.1%, which is 0.11 ms
  of a 112 ms delay. The gain of this was not measured by itself.

## Measurement
220 connections with round trips of 1, 20, 92 and 225 ms and no jitter; 64-byte messages, one write
each, to random connections; 6 relay threads; 2 s a row, one run. The 32-core VM was running other
builds (load average 19), so the tails are pessimistic. "Lateness" is the relay's own histogram.
"End to end" is the receiver's clock minus the send time and the configured delay; it includes two
loopback hops and the wake-ups of the relay and the receiver.

| Messages/s | Lateness p50 / p99 (ms) | End to end p50 / p99 (ms) | Relay cores |
|---|---|---|---|
| 100,000, cold JIT | 0.08 / 1.42 | 0.22 / 5.35 | 5.1 |
| 2,000 | 0.11 / 0.26 | 0.30 / 0.64 | 0.3 |
| 100,000 | 0.07 / 0.57 | 0.20 / 1.13 | 4.1 |
| 300,000 | 0.10 / 0.47 | 0.27 / 1.00 | 6.1 |
| 431,000 (the senders' limit) | 0.26 / 0.74 | 0.60 / 1.64 | 6.1 |

Netty's epoll timers are sub-millisecond, as the medians show. The target of a p99 well under
0.5 ms was met only at the low rate in this run.

The histogram does not see the time before a read, so it understates the added delay by 0.1 to
0.3 ms at the median. The threads are busy from about 300,000 messages a second; past that, reads
and writes carry several messages each. Not tried: rounding due times up to a common 100 µs grid
to save wake-ups, and io_uring.

## What went wrong
Netty 4.2 removes a half-closed socket from epoll, and turning auto-read back on then throws ENOENT
and closes the connection. The byte order test found it; the relay now leaves such sockets alone.

## Replica heaps
`java -version` with a fixed heap of 1.5 GiB and 4 processors, one run each:

| Options | Wall time |
|---|---|
| ZGC, pre-touch, transparent huge pages | 5.6 s (the first run, on untouched memory), and a warning |
| ZGC, pre-touch | 2.9 s |
| ZGC | 1.1 s |
| G1, pre-touch, transparent huge pages | 0.24 s |

Wrong guess: that `madvise` mode gives ZGC huge pages. Its heap is shared memory, which follows
`shmem_enabled`, and that was `never`. So the option is passed only where it works, `cluster up`
pre-touches, and a restart does not. G1 with huge pages starts far faster and is worth comparing
under load: `SUNLOG_REPLICA_JAVA_OPTIONS='-XX:-UseZGC -XX:+UseG1GC -XX:+UseTransparentHugePages'`.

With real replicas on the same busy VM, `cluster up` took 12.2 s for nine (most of it pre-touch, by
the 68 s of system time in another start), and `fault restart` took 3.7 s until `/livez`.
