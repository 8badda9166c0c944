# CRASH-28: the retention stopped a replica on the full disk that it was freeing

**Found by.** A model, by reading the follow-up of LOSS-43 (0bc57dcb). A developer (a model) reproduced it on a simulated disk.

**Symptom.** With no free byte and expired feed segments, the maintenance deleted one segment and then failed with a full disk.

**Cause.** That follow-up writes `retained-index` before the deletion, and a failure of that write was final.

**Fix.** If that write finds the disk full, the deletions continue, and the same maintenance call saves the index after them. A second failure still stops the replica.

**Attempts and alternatives.** One attempt. Ignoring every error of the first write was rejected by reasoning: it would hide a failed fsync of the directory.

**Cost and limits.** After a kill between those deletions and the second write, an inspection reports the deleted indexes as damage.

**Tests.** `FeedMaintenanceFaultTest.retentionFreesAFullDiskWithoutStoppingTheReplica` failed before the fix. No run on real processes was made.

## Under a translated locale

An independent tester of the storage fixes (a model) showed that with `LANG=de_DE.UTF-8` the replica still stopped, and now kept the expired segment. The fix recognized a full disk by the English text of the error.

The retention no longer classifies the error. After any failure to replace the file it deletes the segments and writes a new file. A failed fsync of the directory stays final.
The message about a full disk now also appears if the volume has less than 1 MiB of usable space, followed by the original error. An exceeded quota under a translated locale gets the general message with the system's text.

It took one attempt. `retentionFreesAFullDiskUnderATranslatedLocale` and `diskThatStaysFullIsReportedUnderATranslatedLocale` failed before it. The script is `full_disk_retention_depends_on_locale.py`.
