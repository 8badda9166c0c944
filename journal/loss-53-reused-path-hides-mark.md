# LOSS-53: a new directory hides the mark of a moved one

**Found by** an independent tester of the fix of LOSS-49 (a model), with `new_directory_hides_mark_of_moved_one.py`.

**How it showed.** A rolled-back directory was moved, and the replica started on an empty one. `log` and `backup` of the moved directory exited with 0, without 10 acknowledged orders.

**Cause.** `ExternalMark.belongsToOtherDirectory` accepts any `identity` at the mark's path as the mark's owner.

**Open.** No fix was tried. One would require that this file has the inspected one's inode number and birth time.

**Test.** `ExternalMarkTest.inspectionFindsARollbackOfAMovedDirectoryWhosePathIsReused` is expected to fail.
