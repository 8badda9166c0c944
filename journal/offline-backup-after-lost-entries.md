# An offline backup exited with 0 after damage had cost entries

**Found by.** A lead from reading the code (a model). It was shown in a test, not on real processes.

**Symptom.** A replica was started once on a damaged directory, and stopped before it had rejoined. An inspection or offline backup then reported no damage, although the log had been shortened.

**Cause.** The start deletes the file `damage` once it has flagged the disk in its metadata. The inspection read neither that flag nor `lost-entries`.

**Fix.** A directory with `lost-entries` counts as damaged while its metadata is flagged.

An independent tester of the fixes to recovery (a model) then showed that a detached feed segment had the same effect, and that the backup lacked its intact records. A detached file with indexes that are neither stored nor absent now counts as damage, and its runs of the present generation are read.

**Cost and limits.** A deleted first segment still looks like retention to an offline backup.

**Test.** `LocalDirectoryTest.inspectionReportsLostEntriesUntilTheReplicaHasRejoined` and `inspectionReportsAndReadsTheRecordsOfADetachedSegment`.
