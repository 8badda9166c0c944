# HANG-5: a restored cluster never formed if a client wrote early

Found by an independent tester of the operator's tools (a model).

## How it showed

One write during slow snapshot transfers left a restored cluster in `needs_recovery`.

## Cause

The restored snapshot counted as a client's entry, so the leader took writes before an election quorum had joined. It then timed out, and the cluster could not form again.

## Fix

A restored state no longer counts, so the first write waits as in a new cluster. The leader [waits for the transfers](hang-1-slow-recovery.md).

## Cost

A restored cluster takes no write until seven replicas have the state.

## Tests

`RestoredClusterTest.formsAfterSlowTransferDuringWhichClientWrites` and `formsAgainIfLeaderCrashesBeforeElectionQuorumHasJoined` failed before the fix. `restore_stalls_with_clients.py` passes.
