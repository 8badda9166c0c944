# HANG-373: writes to events on disk delay every other write

Found in a run on many machines by an independent tester (a model).

## Symptom
Eight callers each ordered from their own event of 10,000,000 seats, on heaps of 256 MiB, and fell to about 13 orders a second.

## Cause
The events did not fit in memory together, so nearly every write loaded one. That is slow for those callers, and nothing can change it but a smaller unit of loading.
The harm to others is that every later entry waits for each load, and nothing bounded the loads in the log. The leader's limit on unapplied work counts execution, not loads.

## First fix, at the gateway
`ColdWriteLimit` bounds the size of the events on disk that one replica's pending writes need, at 48 MiB for each of three size classes, and answers `overloaded` beyond it. An event counts once, so the opening of a sale on a cold event is not limited.

| Option | Why not |
|---|---|
| Count loads in the leader's window | Its queue is in order of arrival, so the sale would wait there instead |
| Hold cold writes at the gateway | They would stay charged, and shrink the limit of all requests, as in HANG-367 |
| One class | In the first test, the sale's own small event had been evicted, and the flood kept it out |

The cost is that a bulk job must resend some of its writes. In one run of 60 s on three replicas of 256 MiB, batches of 300 writes to 400 large events had 5,056 answers and 13,639 refusals.
A sale beside them had a p99 of 0.61 s, and the leader stayed. The same run was not made without the limit.

Writes that alternated between events that were each admitted, but did not fit together, still loaded at every step. So did writes through several replicas at once, each with its own limit.

## Second fix, at the leader
`LoadWindow` charges each command for what the leader lacks at its append, until it is applied. Beyond 32 MiB in its size class, the batch is split by scope. The parts that need loads wait in a queue for their class, and all others pass them.
That answers the first option above: the queue in order of arrival holds only cold writes.

| Question | Decision |
|---|---|
| Does an event count once, as at the gateway? | No. That assumes that it stays resident, which was the bug. Its further writes wait until it is, and then pass together, so a flood sorts itself by event |
| Model the followers' caches? | No. They load what the leader loads if their heaps are equal. A follower with a smaller heap lags alone |
| Load before the append, as for a query? | No. Every cold write would wait for two loads in series, the leader's and then its gateway's |
| Prefetch for the waiting writes? | No. They would become resident and pass without a charge, at the speed of the leader's disk |
| Intents of a grant | They are not held, as their order is fixed, and their events are in use |

In the simulator, with loads of 45 ms, a sale behind 60 alternating writes took 2.8 s without the window, and takes under 2 s with it.

That alone brought back HANG-367's mistake. Writes that waited at the leader until their timeout made their gateway seem overloaded, and it refused a sale's requests.
A gateway now puts the writes that need loads into batches of their own, which count as blocked, like those of a grant. That also keeps a sale's transactions out of a job's batch, which the leader cannot split.

## On real processes
Six callers sent batches of 280 orders that alternated between 14 of 40 events of 10,000,000 seats, on heaps of 256 MiB, for 40 s beside a sale. The load average was 40 to 65 on eight cores, and replicas lost heartbeats.
**These runs do not show a p99 under 2 s**, nor a gain on one replica. Each row is one run, and needs repeating on idle cores.

| Replicas | Code | Sale's writes; failed | Median; slowest, s | Changes of leader |
|---|---|---|---|---|
| 3 | Before | 8; 3 | 4.6; 8.9 | 2 |
| 3 | The waiting queues go first | 32; 4 | 1.1; 5.9 | 1 |
| 1 | Before | 69; 0 | 0.53; 1.3 | 0 |
| 1 | The waiting queues go first | 95; 1 | 0.25; 5.3 | 0 |
| 1 | The queues take turns | 61; 0, and 43; 0 | 0.52; 2.5, and 0.66; 2.7 | 0 |

The timeout on one replica led to a real mistake. Writes that had waited, and were now resident, filled the leader's window ahead of every new write. The queues now take turns to go first.

**Costs.** A replica whose state is not all in memory tests each batch's scopes once more. Writes to events on disk are limited to 32 MiB of loads in each class for each commit, or 1,024 small events.
The callers whose events do not fit together are as slow as before. What one write needs at once is [HANG-190](hang-190-group-loads-all-events.md).

## Tests
`ColdWritesTest`.
