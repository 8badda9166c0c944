# HANG-811: a reordered list of replicas was accepted

Found by an independent tester of the operator's tools (a model), on real processes.

**Symptom.** An operator reverses `replicas` in every file, and restarts all. Of seven replicas, three intact disks are flagged, and the cluster needs a recovery. With three, a pin and an exclusion swap, and the feed's old entries name other replicas. No order is lost.

**Cause.** The log, the metadata and the peers' marks name replicas by index. The handshake compares only the running replicas' lists, and only `sunlog init` refused a reordering.

**Fix.** A start stores the ids in `replica-order`, and a later one is refused, before any change, if an id has another index. A renamed peer is accepted as before.
Storing only the replica's own index would stop just the replicas that moved, and the others would run on with swapped names.

**Limits.** A directory of an earlier release has no order until its first start. A first start from a mistyped file stores that order, so the refusal names the file to delete. Storing it only at the first readiness would avoid that, but needs a disk request of the core.

**Test.** `ReplicaOrderTest`.
