# HANG-811: a reordered list of replicas was accepted

Found by an independent tester of the operator's tools (a model), on real processes.

**Symptom.** An operator reverses `replicas` in every file, and restarts all. Of seven replicas, three intact disks are flagged, and the cluster needs a recovery. With three, a pin and an exclusion swap, and the feed's old entries name other replicas. No order is lost.

**Cause.** The log, the metadata and the peers' marks name replicas by index. The handshake compares only the running replicas' lists, and only `sunlog init` refused a reordering.

**Fix.** A start stores the ids in `replica-order`, and a later one is refused if an id has another index. A renamed peer is accepted as before.
Storing only the replica's own index would stop just the replicas that moved, and the others would run on with swapped names.

**OTHER-881.** The first version also refused a directory without entries, so the correction of a mistyped file of a new cluster was refused. Another tester found that. Such a directory now takes the new order.

**Limits.** A directory of an earlier release has no order until its first start. That start stores a mistyped order too, so the refusal names the file to delete.

**Test.** `ReplicaOrderTest`.
