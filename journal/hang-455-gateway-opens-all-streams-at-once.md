# HANG-455: a gateway's burst of seat streams times out as a whole

Seen while SECURITY-341 was measured, and traced by an independent tester (a model). 0.1.0 has it too.

**Symptom.** 4,096 watchers of distinct events open at a new gateway with TLS, and reconnect when their stream ends. With too little CPU time, nearly all ended with `timeout` every 5 s, for 40 s and more. A replica serves the same burst in 1.5 to 4.3 s.

**Cause.** Each upstream stream has its own connection, which costs the gateway and the replica about 6 ms together. All handshakes started at once and shared the cores. None was complete when the topics timed out, which cancelled them all, and the reconnections repeated that.

**Fix.** `OpeningQueue` lets 256 upstream streams await their first response, and starts the newest of the others first. Watchers that wait for 5 s still get `timeout`, but cost no handshake.

## Options

The figures are the live streams after 40 s, with the replica, the gateway and the load on one core of a busy machine.

| Option | Result |
|---|---|
| 0.1.0 | 0, 0 and 0 |
| Start the next opening at each cancellation too | 537 and 872. Probably, a timeout opened hundreds of streams just before it cancelled them |
| **Start it 100 ms after a cancellation** | 1,825, rising by 70 a second. On two cores all were live after 23 s |
| One connection for all upstream streams | Not built. It would end the handshakes, but a stream detects silence and is charged memory by its connection |
| A longer timeout | Not built. It only moves the collapse, and delays every failover |

On four cores, 0.1.0 needed 9, 16 and 23 s for all streams, and the code before this fix 7, 16 and over 40 s. The first form of the queue needed 10, 11 and 14 s, on a less busy machine.

**Cost.** A gateway opens at most 256 streams in the time of a first response: about 1,000 a second if that takes 250 ms.

**Test.** `UpstreamSeatsTest`.
