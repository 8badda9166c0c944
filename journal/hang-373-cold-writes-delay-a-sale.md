# HANG-373: writes to events on disk delay every other write

Found in a run on many machines by an independent tester (a model). It is partly fixed.

## Symptom
Eight callers each ordered from their own event of 10,000,000 seats, on heaps of 256 MiB, and fell to about 13 orders a second.

## Cause
The events did not fit in memory together, so nearly every write loaded one. That is slow for those callers, and nothing can change it but a smaller unit of loading.
The harm to others is that every later entry waits for each load, and nothing bounded the loads in the log. The leader's limit on unapplied work counts execution, not loads.

## Fix
`ColdWriteLimit` bounds the size of the events on disk that one replica's pending writes need, at 48 MiB for each of three size classes, and answers `overloaded` beyond it. An event counts once, so the opening of a sale on a cold event is not limited.

| Option | Why not |
|---|---|
| Count loads in the leader's window | Its queue is in order of arrival, so the sale would wait there instead |
| Hold cold writes at the gateway | They would stay charged, and shrink the limit of all requests, as in HANG-367 |
| One class | In the first test, the sale's own small event had been evicted, and the flood kept it out |

The cost is that a bulk job must resend some of its writes. In one run of 60 s on three replicas of 256 MiB, batches of 300 writes to 400 large events had 5,056 answers and 13,639 refusals.
A sale beside them had a p99 of 0.61 s, and the leader stayed. The same run was not made without the limit.

## What remains
- Writes that alternate between events that are each admitted, but do not fit together, load at every step. So do writes through several replicas at once, each with its own limit.
- The eight callers are as slow as before.

Both need the leader to order or refuse writes by the events that its unapplied entries use.

## Tests
`ColdWritesTest`. Its second test is expected to fail.
