# CRASH-6: a restored replica that lost its log was fenced

Found by an independent tester of storage (a model).

## How it showed

It exited at every start, and named a recovery that never ran.

## Cause

Without metadata the log's term decides the fence, and a restored snapshot has term 0.

## Fix

A restored snapshot alone is a prefix of every generation's log, and is not fenced.

## Cost

None.

## Tests

`RestoredClusterTest.replicaThatLostItsLogRejoins` failed before the fix. `restored_replica_fenced_after_damage.py` passes.
