# HANG-46: a burst of slow queries stopped a replica's protocol thread

Found by an independent tester of the clients (a model).

## Symptom

An embedded session submitted 8,000 queries of 5 ms. A write with a timeout of 5 s returned after 18 to 37 s.

## Cause

HANG-30's fix covered only commands. Queries were bounded by their count, ran on the protocol thread without a slice, and did not count as progress, so that thread also waited for them as for a hung state machine.

## Fix

A query task ends with the slice and continues in the background, and each query counts as progress. A read goes to the end of the queue once queries have run for 1 s since it was queued, so no entry waits for more than that. It is then answered from a later state, which is as linearizable.

The first attempt refused such reads as `overloaded`. `SlowExecutionTest.queuedConflictTestsShareOneTimeout` expects all of 1,000 slow reads to be answered, and failed. That test now also runs the background batches, as its 10 s of queries no longer run on the protocol thread; its assertions are unchanged.

## Tests

`SlowQueryTest.writesPassABurstOfQueries` failed at the leader without the fix; its case at a follower passed before too. `query_burst_stalls_replica.py` shows it on real processes.

## Cost

Two readings of the clock for each query on the executing thread.
