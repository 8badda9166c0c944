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
- A snapshot install finishes the queued entries without waiting for the feed. Its offer is deferred until all committed entries are applied, so only those that commit during the transfer count.
- An offline backup still holds all results since the last snapshot in its own process.
