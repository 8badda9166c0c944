# LOSS-52: without birth times, the offline commands missed a rollback

**Found by.** A model, by reading. A developer (a model) reproduced it.

**Symptom.** On a file system without birth times, the inspection behind `sunlog log` and the offline backup reported no damage for a directory that was behind its mark.

**Cause.** There, Java reports the modification time as the creation time. A replica detects that with a probe file, and names its mark after the path. A reader must not create the probe, so it computed another name and found no mark.

**Fix.** The inspection compares the log with the marks of both names.

**Attempts and alternatives.** One attempt. Taking equal creation and modification times as a missing birth time was rejected by reasoning: they can also be equal for a file that is written once.

**Cost.** One more lookup in each runtime directory.

**Tests.** `ExternalMarkTest.inspectionFindsARollbackWithoutBirthTimes` failed before the fix. That class now inspects through a read-only file system, as the commands do. The script is `offline_commands_miss_mark_without_birth_times.py`.
