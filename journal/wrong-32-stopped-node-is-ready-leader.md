# WRONG-32: a stopped node reports that it is a ready leader

Found by an independent tester of the clients (a model). e15b2a44 has it too.

## Symptom

10 s after an embedded leader's `close()`, both it and its successor returned true from `isReady()` and `isLeader()`. An exception in `apply` had the same effect.

## Cause

Both methods read the last status that the protocol thread had published, and nothing replaced that once the thread had ended.
The same held while a state machine that hangs blocked the thread. The ticket server's health checks had their own tests for both cases.

## Fix

- From the request to stop, or the first failure, `getStatus()` describes a replica without a role, leader, lease, link or pending request. Its indexes and term remain.
- `isReady()` and `isLeader()` are false while the status is over 2 s old, as the server's readiness check is.

## Tests

The three tests of `StoppedNodeTest` (closed, failed, hung) failed on the old code. `tools/reproductions/clients/stopped_node_is_ready_leader.py` shows it on real processes.

## Cost

Each call of the two methods reads the clock. A hung leader can still report that it leads for up to 2 s, so `isLeader()` is no lock.
