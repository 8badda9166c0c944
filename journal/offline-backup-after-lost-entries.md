# An offline backup exited with 0 after damage had cost entries

**Found by.** A lead from reading the code (a model). It was shown in a test, not on real processes.

**Symptom.** A replica was started once on a damaged directory, and stopped before it had rejoined. An inspection or offline backup then reported no damage, although the log had been shortened.

**Cause.** The start deletes the file `damage` once it has flagged the disk in its metadata. The inspection read neither that flag nor `lost-entries`.

**Fix.** A directory with `lost-entries` counts as damaged while its metadata is flagged.

**Cost.** None.

**Test.** `LocalDirectoryTest.inspectionReportsLostEntriesUntilTheReplicaHasRejoined`.
