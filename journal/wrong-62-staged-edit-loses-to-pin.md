# WRONG-62: a later edit lost to a pin on every replica

**Found by.** An independent tester of the recovery and settings fixes (a model). The fix of WRONG-29 caused it.

**Symptom.** New files are prepared in a directory, a pin is set while one replica is stopped, and the directory is renamed into place. All replicas keep the pin after their restarts.

**Cause.** Renaming a directory does not change its files' `ctime`. The stopped replica dated its value before the pin, and the leader extended the pin to that value for all replicas.

**Fix.**

- The leader does not extend a pin to a value that it sees in a file which it has already read since the pin. That edit is later, whatever any timestamp shows.
- A running replica dates an edit no earlier than its last poll that read the former contents.
- A stopped replica's edit is also dated by each parent directory on the file's device whose `ctime` differs from its modification time, as after a rename.

The `ctime` of every parent directory was rejected by reasoning: any new file beside the configuration would end a pin.

**Cost.** If a stopped replica got a value before the pin and running ones get it afterwards, before it returns, the edit wins on all.

**Test.** `UnreadSettingsTest.editThatRunningReplicasReadAfterPinWinsAlthoughAStoppedReplicasFileIsOlder` failed before, and its planted bug is `file-time-overrides-observed-edit`. `ConfigurationWatcherTest` covers the rename and the poll. `staged_edit_extends_pin.py` passes.

## A `chmod`, and a renamed directory that gets a file

An independent tester of the settings and backup fixes (a model) showed that a stopped replica whose file was edited before a pin ignored that pin after a `chmod` of any directory above the file.
A `chmod` leaves a directory the same timestamps as a rename. And a new entry in a renamed directory overwrote both, which hid the rename.

**Fix.** `DirectoryRenames` stores the inode of each directory above the file. The same inode means no rename, unless its parent was modified within 10 ms of its status change, as by a rename away and back. [WRONG-71](wrong-71-renamed-back-directory-loses-to-pin.md) is the case that this misses.
Another inode is dated by the earlier of its `ctime` and its parent's. Using only the parent's time was rejected by reasoning, since directories such as `/etc` change often.

**Cost.** The file `configuration-directories` in the data directory, which is written at the first start and after a rename.

**Test.** `chmodOfAParentDirectoryIsNoEdit` and `renamedParentDirectoryThatThenGetsAFileIsAnEdit` were expected failures. The first now waits those 10 ms. The second now reads the path once before, as an earlier run does, and its former set-up is `renameToAnUnrecordedPathThatThenGetsAFileIsAnEdit`.
`directory_chmod_cancels_pin.py`, also with `--ancestor`, and `staged_edit_extends_pin.py` pass.

**What has no fix.** Each case leaves the same inodes and timestamps as a run that needs the opposite answer.

- Without a stored inode, a directory that was renamed and then got a file equals one that was always there, beside a new entry in its parent. Likewise a `chmod` beside such an entry equals a rename.
- A directory that was replaced before a pin, and whose parent and then itself get entries after it, equals one that was replaced after the pin. The pin used to win in both, and now the edit does, as its run needs one event fewer.
  `newFilesInADirectoryAndItsParentDoNotDateAnEarlierRename` is expected to fail.
