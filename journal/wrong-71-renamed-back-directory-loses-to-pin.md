# WRONG-71: a directory that was renamed back after a pin lost to the pin

**Found by.** An independent tester of the settings fixes (a model). 6b133371, a fix of WRONG-62, caused it, and e15b2a44 does not have it.

**Symptom.** A stopped replica's configuration directory is renamed and edited, a pin is set, the directory is renamed back, and its parent gets another entry. The replica kept the pin.

**Cause.** `DirectoryRenames` recognized a rename of the stored inode only while the parent's modification time was within 10 ms of the directory's `ctime`.

**Fix.** That part of 6b133371 is undone: any later modification time of the parent also means a rename.

**Cost.** A `chmod` of the directory after a pin, followed by a new entry in its parent, again counts as an edit of a stopped replica's file. It leaves the same inodes and timestamps, so no rule gets both right.
The edit wins in both, as it does at e15b2a44. The case is listed under WRONG-62, and `chmodOfADirectoryBeforeItsParentGetsAFileIsNoEdit` is expected to fail.

**Test.** `ConfigurationWatcherTest.directoryThatIsRenamedBackBeforeItsParentGetsAFileIsAnEdit` failed before. The script is `upgrade/renamed_back_directory_loses_to_pin.py`.
