# OTHER-6: a restored cluster advised and reported a recovery

Found by an independent tester of the operator's tools (a model).

## How it showed

While it waited for its last replica it said `needs_recovery`, and its first election had the cause `recovery`.

## Cause

Heartbeats and the election history counted the restored snapshot as a client's entry.

## Fix

Neither does now. The diagnosis is also `starting` while the followers fetch the snapshot.

## Cost

None.

## Tests

`RestoredClusterTest.reportsStartupAndNoRecovery` covers both. `restore_reports_needs_recovery.py` passes.
