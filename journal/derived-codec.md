# The message codec is derived from the records

**Problem.** Each message was written three times: as a record, in an encoder and in a decoder. That took 2,185 lines in 18 files, and every change of the protocol edited four of them.

| Option | Lines | Result |
|---|---|---|
| Hand-written | 2,185 | The fastest, and the former design |
| Protobuf | Not built | Its classes would have to be copied to and from the core's records, which is as long as the hand-written codec. Using them in the core loses the sealed types. Bounds that depend on the replica count would still be checked by hand |
| A reflective serializer such as Kryo | Not built | It checks no bounds, and its format follows the library's version |
| **Derived from the records and their annotations** | About 900 | Chosen. Appends keep their hand-written format |

## Cost

CPU time to encode and decode one generated message of nine replicas, on a busy machine, in two alternating runs. The generator drew different values for the two builds, so only the order of magnitude compares.

| Message | Hand-written, ns | Derived, ns |
|---|---|---|
| `ReadProbe` | 41, 71 | 197, 240 |
| `ProbeReply` | 74, 99 | 373, 574 |
| `AppendAccepted` | 218, 423 | 697, 759 |
| `Propose` | 527, 793 | 748, 988 |
| `Append` | 527, 790 | 595, 680 |
| `ProxyResults`, 12 outcomes | 1,643, 1,861 | 3,521, 4,217 |
| `Heartbeat` | 3,181, 3,588 | 9,669, 9,971 |

A message carries a batch, so about 0.4 µs more for each is 0.4% of a core at 10,000 messages a second. Heartbeats add 0.05%.
Deriving the codec at the start took 0.8 s of wall time on that machine, which had more runnable threads than cores.

That estimate was wrong by a factor of five, because a replica runs the codec from cold caches, and `PerMethodTrapLimit=0` makes a constructor's method handle a native call.
In the main job's profile the codec had 2,900 of 39,400 samples, against 840 for the hand-written one. `CodecCompiler` now generates one class for each record with the JDK's class-file API, and integers are not boxed.
Composing the method handles was the alternative, but keeps the native call. The wire format is unchanged.

## What changed on the wire

Tags are consecutive. Lists with one element for each replica now have a size byte. A heartbeat's sample time and commit index are no longer relative to its other fields; the control lane's deltas remove their equal bytes instead.
