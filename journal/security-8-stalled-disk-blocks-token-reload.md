# SECURITY-8: a removed token stayed valid while the data disk hung

**Found by.** An independent tester of the settings fixes (a model). 6b133371, a fix of WRONG-62, caused it.

**Symptom.** A follower's data disk hangs, and its configuration directory is replaced by one without a token. Orders with that token were still `ok` 12 s later.

**Cause.** `DirectoryRenames` wrote its records to the data directory on the only thread that reloads tokens, certificates and peers' addresses.

**Fix.** Another thread writes the latest records, under a lock that the reloading thread never takes. At most one write runs and one waits. The reloading thread has no other access to the data directory.

**Cost.** A short-lived thread at the first start and after a rename. A write that has not begun when the replica stops is dropped, and the next start dates the rename again.

**Test.** `ConfigurationWatcherTest.blockedWriteOfDirectoryRecordsDoesNotBlockReads` blocks the write with a FIFO, and failed before. The script is `upgrade/hung_disk_blocks_watcher.py`.
