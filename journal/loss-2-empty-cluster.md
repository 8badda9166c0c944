# LOSS-2: damaged replicas formed an empty cluster

Found by an independent tester of storage (a model).

## How it showed

With one snapshot file missing on every replica, the cluster became ready, empty, and sold a seat again under the same order id.
This entry is about the formation; the deletion of the intact files has its own.

## Cause

"Empty" was inferred from the usable log alone.

## Fix

`Formation` keeps a durable fact that the cluster has formed; see [LOSS-8](loss-8-survivors-form-empty-cluster.md). Term boundaries in the metadata,
and damage to the log or a snapshot, also establish it. Such a replica takes part in an election by all replicas only in a recovery.

## Cost

Damage to a log before the cluster has first formed now needs `sunlog recover`.

## Tests

`FormedClusterTest.replicasThatAllLostTheirSnapshotsWaitForRecovery` and `RestoredClusterTest.replicasThatAllLostTheirLogsDoNotStartFromTheBackupAgain` failed before the fix.
`damaged_snapshots_form_empty_cluster.py` passes with nine replicas and with one.
