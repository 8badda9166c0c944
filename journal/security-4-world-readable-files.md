# SECURITY-4: data files were world-readable

**Found by.** An independent tester of the earlier testers' leads (a model).

**Symptom.** With umask 022, any local user could read buyers in the log and the feed.

**Cause.** `LocalFileSystem` set no mode.

**Fix.** Files are created with mode 0600, and the data directory with 0700.

**Cost and limits.** A job that reads the files as another user stops working. Existing files and directories keep their modes, so an upgrade needs `chmod -R go-rwx`.

**Tests.** `LocalDirectoryTest.onlyTheOwnerHasAccess`.

**Rerun.** `data_files_are_world_readable.py` passes (one run).
