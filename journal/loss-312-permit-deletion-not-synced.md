# LOSS-312: the deletion of the delivered permit was not durable

**Found by** a review against specifications (a model), with `strace`. No power loss was run.

**Symptom.** A power loss soon after the first start could restore `bootstrap/permit`. If it also emptied the data volumes, the replicas could form an empty cluster.

**Cause.** `DeliveredPermit` unlinked the file without an fsync of its directory.

**Fix.** It syncs the directory before the replica starts. The permit in the data directory already had that. The only other unsynced deletion in a start is that of an obsolete restore marker, which is checked again at each start.

**Test.** `PermitTest.test_deletion_of_the_delivered_permit_is_durable`.
