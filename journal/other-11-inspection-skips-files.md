# OTHER-11: the inspection did not verify every file

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A corrupt `file-ids` gave `damage none` and exit code 0.

**Cause.** `DirectoryInspector` read neither `file-ids` nor `absent-indexes`.

**Fix.** It verifies both, and `lost-entries`, and reports an interrupted restore. It does not verify detached feed segments, which are the remains of earlier damage.

**Cost and limits.** None.

**Tests.** `LocalDirectoryTest.inspectionReportsAnOverwrittenEnd`.

**Rerun.** `inspection_misses_corruption.py` passes (one run).
