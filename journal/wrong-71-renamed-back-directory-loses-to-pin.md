# WRONG-71: a directory that is renamed back after a pin loses to the pin (open)

**Found by.** An independent tester of the settings fixes (a model). 6b133371, a fix of WRONG-62, caused it, and e15b2a44 does not have it.

**Symptom.** A stopped replica's configuration directory is renamed and edited, a pin is set, the directory is renamed back, and its parent gets another entry. The replica keeps the pin.

**Cause.** `DirectoryRenames` recognizes a rename of the stored inode only while the parent's modification time was within 10 ms of the directory's `ctime`.

**Why no rule is right.** A `chmod` of the directory, followed by a new entry in its parent, leaves the same inodes and timestamps, and needs the opposite answer.

**Attempt.** 8c9d859d undid that part of 6b133371, so that any later modification time of the parent meant a rename. This bug's script passed, but `directory_chmod_cancels_pin.py --ancestor` failed again.
The change was reverted, because that bug is worse: a replica ignores an acknowledged pin after a `chmod` of any directory above its file, which the deployment steps include.

**Test.** `ConfigurationWatcherTest.directoryThatIsRenamedBackBeforeItsParentGetsAFileIsAnEdit` is expected to fail, and `chmodOfADirectoryBeforeItsParentGetsAFileIsNoEdit` has the other run. The script is `upgrade/renamed_back_directory_loses_to_pin.py`.
