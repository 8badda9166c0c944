# LOSS-311: two restored backups formed one cluster

**Found by** a review of the journal, and shown on real processes by an independent tester (both models).

**Symptom.** With an older and a newer backup restored on two replicas, all became ready with 1 of the newer backup's 10 orders.

**Cause.** The bootstrap elects the longest log, and a restore starts at a random index.

| Option | Result |
|---|---|
| Let the newer backup win | A guess: the operator may want the older one, and backups of two clusters have no order |
| Accept two restores of one backup | Needs the backup's digest in heartbeats, for a procedure that the runbook excludes |
| **A restored directory that has not voted stops when a peer has other data** | Chosen. It needs no new field, and a bootstrap needs every replica, so nothing forms meanwhile |

The same rule covers a restore into a running restored or recovered cluster, which was replaced silently if its index was the lower one.

**Cost.** Restoring one backup on several replicas, which worked by chance, now stops them. Empty all but one.

**Tests.** `RestoredClusterTest.secondRestoreStopsItsReplicasInsteadOfReplacingOne` and `restoreIntoARestoredClusterStopsInsteadOfBeingReplaced`.
