# LOSS-49: offline commands miss the unit's mark of a rolled-back directory

An independent tester of the storage fixes (a model) found it. It is a remainder of a fix of [WRONG-4](wrong-4-restore-reissues-ids.md).

## Symptom

From a shell, `sunlog log` and the offline backup exited with 0 for a directory that a rollback had deprived of 10 acknowledged orders.
Either an earlier cluster had run by hand at the same data path, or the volume was inspected at another path.

## Cause

The commands read one runtime directory: the one with the highest index of any log at that path. It need not have the mark of this `identity`.
They also read only the calling user's directory, so under `sudo` they missed the marks of the user `sunlog`. The tester found that by reading. `sunlog restore` had the same fault.

## Fix

The commands select no directory. The inspection compares the log with its mark in each, and the restore takes the highest index of all.
They read the directories of the calling user and of the owners of the data directory and its `identity`, under the default parent and the unit's. They no longer create those directories or delete marks. It took one attempt.

## Cost

Up to six directories are read instead of two.

## Tests

`ExternalMarkTest.inspectionFindsARollbackBesideAnOlderMarkInAnotherRuntimeDirectory`, and `offlineCommandOfRootReadsTheDirectoryOfTheDataOwner`, which runs only as root.
`offlineCommandSelectsTheRuntimeDirectoryThatHasTheMark` called the removed selection. It now asserts the highest index for both orders of the directories.
The script is `offline_commands_miss_unit_mark.py`.

## A symbolic link at the former path

An independent tester of these fixes (a model) moved a rolled-back directory, and left a symbolic link at its former path. `log` and `backup` then exited with 0. `belongsToOtherDirectory` compared the two paths as text, so the directory counted as a snapshot that is mounted beside itself. It now compares the files. There is no cost.
The moved case of `ExternalMarkTest.inspectionFindsARollbackBesideAnOlderMarkInAnotherRuntimeDirectory` fails without that. The script is `symlink_hides_mark.py`.
