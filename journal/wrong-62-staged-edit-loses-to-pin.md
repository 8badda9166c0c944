# WRONG-62: a later edit lost to a pin on every replica

**Found by.** An independent tester of the recovery and settings fixes (a model). The fix of WRONG-29 caused it.

**Symptom.** New files are prepared in a directory, a pin is set while one replica is stopped, and the directory is renamed into place. All replicas keep the pin after their restarts.

**Cause.** Renaming a directory does not change its files' `ctime`. The stopped replica dated its value before the pin, and the leader extended the pin to that value for all replicas.

**Fix.**

- The leader does not extend a pin to a value that it sees in a file which it has already read since the pin. That edit is later, whatever any timestamp shows.
- A running replica dates an edit no earlier than its last poll that read the former contents.
- A stopped replica's edit is also dated by each parent directory on the file's device whose `ctime` differs from its modification time, as after a rename.

The `ctime` of every parent directory was rejected by reasoning: any new file beside the configuration would end a pin.

**Cost.** A `chmod` or `chown` of a parent directory counts as a write of a stopped replica's file. If a stopped replica got a value before the pin and running ones get it afterwards, before it returns, the edit wins on all.

**Limit.** A new entry in the renamed directory overwrites both timestamps, and so hides the rename: `renamedParentDirectoryThatThenGetsAFileIsAnEdit` is expected to fail. If no running replica has the value when the stopped one returns, the pin is still extended.

**Test.** `UnreadSettingsTest.editThatRunningReplicasReadAfterPinWinsAlthoughAStoppedReplicasFileIsOlder` failed before, and its planted bug is `file-time-overrides-observed-edit`. `ConfigurationWatcherTest` covers the rename and the poll. `staged_edit_extends_pin.py` passes.

**Open.** An independent tester of the settings and backup fixes (a model) showed that the cost above is a wrong answer: a stopped replica whose file was edited before a pin ignores that pin after a `chmod` of any directory above the file. `readRenameMillis`, which this fix added, takes the `chmod` for a rename, so `ConfigurationWatcherTest.chmodOfAParentDirectoryIsNoEdit` is expected to fail.
