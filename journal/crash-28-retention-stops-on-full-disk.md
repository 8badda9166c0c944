# CRASH-28: the retention stopped a replica on the full disk that it was freeing

**Found by.** A model, by reading the follow-up of LOSS-43 (0bc57dcb). A developer (a model) reproduced it on a simulated disk.

**Symptom.** With no free byte and expired feed segments, the maintenance deleted one segment and then failed with a full disk.

**Cause.** That follow-up writes `retained-index` before the deletion, and a failure of that write was final.

**Fix.** If that write finds the disk full, the deletions continue, and the same maintenance call saves the index after them. Any other error, or a second failure, still stops the replica.

**Attempts and alternatives.** One attempt. Ignoring every error of the first write was rejected by reasoning: it would hide a failed fsync of the directory.

**Cost and limits.** After a kill between those deletions and the second write, an inspection reports the deleted indexes as damage.

**Tests.** `FeedMaintenanceFaultTest.retentionFreesAFullDiskWithoutStoppingTheReplica` failed before the fix. No run on real processes was made.
