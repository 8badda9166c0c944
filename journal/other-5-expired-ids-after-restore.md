# OTHER-5: a restored cluster issued expired client ids

Found by an independent tester of the operator's tools (a model).

## How it showed

An id from before the first commit was `session_expired` at its first write.

## Cause

The restored snapshot expired the ids through its own index, which is the first commit index.

## Fix

It expires those through the index before. A replica that learns the generation late also keeps its commit index, which it reset to 0; that part has no test.

## Cost

None.

## Tests

`RestoredClusterTest.clientIdFromBeforeTheFirstCommitIsValid` failed before the fix. `restore_issues_expired_client_ids.py` passes.
