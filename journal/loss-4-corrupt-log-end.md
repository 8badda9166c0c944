# LOSS-4: a corrupt end of the log counted as a torn write

**Found by.** An independent tester of storage (a model).

**Symptom.** After the last block of the log was overwritten, `sunlog log` said `damage none`, and the offline backup exited with 0 without 26 of 129 orders.

**Cause.** One block held the last frames and the trailer. Only the copy detection compared the log's end with `file-ids`, and the inspection never did.

**Fix.** A start, the inspection and the offline backup share one scan, in which a log that ends before the position in `file-ids` is damaged. An orderly stop updates that file. The inspection and the backup also read the mark outside the data volume, which covers the last second before a kill ([LOSS-12](loss-12-rollback-without-evidence.md)).

**Attempts and alternatives.** A feed that is longer than the log was considered as evidence and rejected: a follower applies entries before its own fsync. Reading the mark made a volume snapshot that is mounted on the replica's machine count as damaged, as an independent tester of the fix (a model) suspected. The inspection now ignores a mark whose directory exists at another path; `LocalDirectoryTest.volumeSnapshotThatIsMountedBesideItsDirectoryIsNotDamaged` failed before that.

**Cost and limits.** Three more file operations at a stop. A copy of a running directory whose `file-ids` is newer than its log is flagged. Without the outside mark, as after a reboot or under another user, the last second before a kill is covered by the file `synced-tail` of LOSS-12.

**Tests.** `DamageIsolationTest.overwrittenEndOfTheLogIsDamage`, `LocalDirectoryTest`; planted bug `short-log-is-torn`.

**Rerun.** `corrupt_log_tail_reported_as_intact.py` passes (one run). The three cases of `n2_no_evidence.py` still failed with `file-ids` alone; they need the outside mark.
