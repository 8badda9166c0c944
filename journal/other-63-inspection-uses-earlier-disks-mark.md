# OTHER-63: the inspection used the mark of an earlier disk

**Found by** an independent tester of the fix of LOSS-52 (a model), with `replaced_disk_matches_mark_without_birth_times.py`. That fix caused it.

**How it showed.** A volume with birth times replaced one without, and `identity` had the same inode number on both. `log` and `backup` called the healthy directory rolled back.

**Cause.** The inspection always tried the mark's name without a birth time too, which was that of the old disk's mark.

**Fix.** It tries that name only if the runtime directory has no mark with the first. The false report presumably remains if the two disks' replicas used different runtime directories; that was not run. There is no cost.

**Test.** `ExternalMarkTest.inspectionIgnoresTheMarkOfAnEarlierDiskWithoutBirthTimes` failed before the fix.
