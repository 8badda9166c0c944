# CRASH-21: pipelined commands with large results exhaust every replica's heap

Found by an independent tester of the clients (a model). e15b2a44 has it too.

## Symptom

An `AsyncNodeSession` submitted 1,000 commands of 12 bytes with results of 1 MB. All three replicas, with heaps of 2 GiB, stopped with `OutOfMemoryError`. The entry was committed, so every restart stopped again.

## Cause

Batches and the execution queue were bounded by the commands' count and size, never by their results. A replica held all results of an entry in one feed record and in the gateway's outcomes, and the records of up to 4,096 indexes until their task ended.

## Fix

A result's size is unknown until its command has committed, so the bound is in execution, and changes no result.

- A feed record ends once its results have 8 MiB. Its entry is then a slice of the committed one, in the existing format, which expands to the same commands. The gateway gets those outcomes at once.
- After each 8 MiB of results, within an entry or across entries, the execution queue is suspended until the feed's backlog is below its limit. Later tasks keep their order behind it.
- A backup that is captured during a suspension has the index of the last executed command.

A limit on an entry's results, beyond which its commands would be refused, was rejected before any code was written. It needs a new disposition and a cluster version, leaves stored logs unreplayable, and does not bound many small entries.

## Tests

`ResultBacklogTest` counts the commands that run ahead of the feed, and catches the planted bug `results-unbounded`, which restores the old behaviour. `PipelinedResultTest` reads split records from a real feed, also after a restart.

`tools/reproductions/clients/large_results_stop_all_replicas.py` passes: no replica stops. On four busy cores the burst took 10 s, and 292 of its commands ended as `SessionExpired`: their attempts had timed out, and their results had left the 256 MiB that sessions keep for retries.

## Cost and limits

- Each 8 MiB of results cost one hand-off to the protocol thread. Reads wait while the queue is suspended.
- e15b2a44 stores such an entry as one record, so it cannot serve the fetch of a gap that starts or ends inside it. Reads through it work.

## Snapshot installs and offline backups

The first fix left two cases, both found by reading. An install finished the queued entries without waiting for the feed, and an offline backup held all results since the last snapshot.

The install is now deferred while the queue is suspended, and no further entry is queued meanwhile. Dropping the queued entries was rejected by reasoning: queued reads depend on them, and the log may be one of their few copies.
The offline backup replays the log twice, for the state and then for the feed, and keeps one record. That costs a second load of the snapshot.

`ResultBacklogTest.snapshotInstallWaitsForTheFeedToTakeTheQueuedResults` and `OfflineBackupHeapTest` fail without these fixes. Neither case has a script.

## Again, with heaps of 1 GiB and less

An independent tester of the embedding and client fixes (a model) ran the same script with `-Xmx1g`. One replica stopped, and all three with 4,000 results of 300 kB.

- `NodeBuilder` reported no heap, so the leader set no memory budget, and sessions kept 256 MiB of results, in up to three copies. It now reports the JVM's maximum heap, as the server does.
- With only that, the submitting replica still stopped at 512 MiB: it retained delivered results. The first guess was `AsyncNodeSession`'s window, which kept completed futures behind a pending one. Releasing them was not enough, because a pending batch kept its notified listeners, and through them the same futures. Both now release them.

Storing large results outside a session's array was rejected by reasoning: it removes the copies, but 256 MiB still exceed a small heap.

`NodeBuilderTest.reportsTheHeapSoThatTheLeaderSetsAMemoryBudget`, `SessionOutcomeTest.pendingCommandDoesNotRetainTheResultOfALaterOne` and `ResultDispatcherTest.pendingBatchDoesNotRetainTheResultOfANotifiedListener` failed without the fixes. The script passes at 1 GiB, 512 MiB and 256 MiB.

Cost: below 5 GiB an embedded cluster keeps fewer ids and results, so more late retries end as `SessionExpired`: 488 of the burst's 1,000 at 256 MiB. A state machine that implements `setMemoryBudget` now gets a budget.
