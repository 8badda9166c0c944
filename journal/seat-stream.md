# The seat stream and its fan-out

## The problem
A live seat map needed the change feed: the `feed` role, which shows buyers, and one of 64 streams. Each stream had a thread and decoded every entry (2.5 µs). At 8,000 writes a second, 16 unfiltered
streams took 0.7 cores, and 64 got 60% of the log's rate. The target is 100,000 watchers of one event at 50,000 writes a second, each change within 1 s.

## The roofline
One event for each write is 60 bytes, so 3 MB/s for each watcher and 300 GB/s in all. No encoding of single changes reaches the target. Two costs remain:
- **Writes to sockets.** One costs about 10 µs, so 100,000 watchers allow two or three a second on three cores. The interval between updates is therefore 0.1 ms for each stream, and 400 ms at most.
- **Bytes.** A map bounds what any interval can change. Above 64 changes an interval is merged by state, and if that is larger than the map, the snapshot is sent. With gzip a watcher of 60,000 seats got 37 kB/s at 46,000 changes a second.

## The design
| Part | Choice | Rejected, by reasoning and without a measurement |
|---|---|---|
| Source | One thread reads the feed's end and decodes each command once | A hook in the state machine: it would put the fan-out on the write path, and a process without data could not reuse it |
| Backlog | A watcher has a position and no queue. The topic keeps a snapshot and changes of about the same size | A queue for each watcher: its memory grows with the slowest |
| Unusual entries | Creation, deletion, added sections, a partial unblock, a version 1 result and a gap in the feed all read the event again | A second inventory in the stream |
| Large events | The ranges are read at different indexes, and all changes across them are replayed. A change sets a state, so that is exact | A new query for the whole map, which would block execution for a time that grows with the event |
| Compression | Each message is one independent deflate block, compressed once. A connection adds only the header and its own CRC | A compressor for each watcher: 256 KiB of state, and the work repeated. One gzip member for each message: a decoder may stop after the first |
| Writing | On the client loops, in slices of about 24 writes, with a poll between them. A loop with a second slice leaves the protocol thread | Moving sockets to other threads: a gRPC connection also carries requests |
| Joining | A new watcher waits for the next shared read barrier | Sending the present snapshot: it can lack the caller's own write, and cannot tell a position that is ahead from one of another history |
| Positions | The index and a hash of the log's identity | The bare index: a cluster that is created again on the same port would continue a browser's old map |

The first draft was wrong in one point: a failure `event_not_found` of the subscription would have reached a watcher that joined after the event's creation, so absence is a state like any other.
By the code of `ClientLoop`, a task that reschedules itself with `execute` delays the loop's poll by up to 10 ms, and one that uses `schedule` waits for the pacer's next poll; `ClientLoop` has after-poll tasks instead.

## Measurements
The replicas, the load generator and the watchers shared **three cores** of a machine with a load average of 60 to 110. All latencies are void by the benchmark's own rule, and each row is one run. CPU time is the difference from a run without watchers.
Every run was linearizable, and every watcher ended with the cluster's map.

    ./sunlog bench --workload workloads/watched-sale.yaml --topology T --rate-scale X --watchers N [--secure]

| Replicas | Writes/s | Watchers | Delay p50 / p99, ms | CPU for each update | Remark |
|---|---|---|---|---|---|
| 1 | 1,000 | 13,000 | 526 / 769 | 11 µs | 29 µs a second for each watcher, so 2.9 cores for 100,000 |
| 3 | 1,000 | 18,000 | 564 / 780 | | The most that stayed within 1 s |
| 3 | 1,000 | 39,000 | 836 / 3,066 | | The cores are saturated |
| 3, TLS | 1,000 | 6,000 | 327 / 505 | 20 µs | |
| 1 | 50,000 | 1,500 | 229 / 539 | 8 µs | 91% of the updates are snapshots |
| 1 | 50,000 | 5,000 | 614 / 1,534 | | Saturated: the generator was 146 ms late, and 142,502 outcomes were unknown |
| 3, TLS, a follower killed | 1,500 | 6,000 | 391 / 1,690 | | 2,000 reconnections, no election |
| 3, TLS, the leader killed | 1,500 | 6,000 | 532 / 2,744 | | One election. 3,325 reconnections for 2,000 lost connections; the slowest took 15 s |
| 3, TLS, both killed | 2,500 | 9,000 | 831 / 5,804 | | The second kill came before the first replica voted again, so there was no quorum for 5 s |

The sale's write p99 was measured with one replica on two cores and the clients on a third, at 2,500 writes a second, alternating. It was 9.1, 6.3 and 9.7 ms without watchers, and 14.2, 10.9 and 11.9 ms with 10,000.
That is 4 ms more, against a target of 3. The watchers' process ran at the lowest priority there, so its delays (p99 2.2 to 4.7 s) mean nothing.

2,020 feed streams, 20 of them unfiltered, all kept up with 8,000 writes a second, and added 0.05 cores. That is too low, as the run without them came first and included compilation.

## Not done
- 100,000 watchers at 50,000 writes a second were not run.
- TLS handshakes of reconnecting watchers run on the client loops. They are the probable cause of the repeated reconnections, which was not profiled.
- Spreading each pass over its whole interval may lower the sale's p99 on few cores, at up to 400 ms more delay.
