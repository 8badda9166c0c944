# LOSS-13: an interrupted restore formed an empty cluster

Found by an independent tester who followed up other testers' leads (a model).

## How it showed

After a signal during `sunlog restore`, a rerun was refused, and a start formed an empty cluster that reissued ids.

## Cause

The restore created a valid empty directory before its snapshot. After an I/O error it emptied the directory, with the same effect on a start.

## Fix

The restore first creates a durable file, `restore-incomplete`, and deletes it last. A start refuses such a directory, and a rerun empties it.
The previous release ignores the file, so it counts only while the directory has no metadata.

## Attempts and what remains

A restore that is refused or killed while it still verifies the backup has changed nothing, so the directory is an ordinary empty one.

## Cost

Two more directory syncs in a restore.

## Tests

`RestorerTest.interruptedRestorePreventsStartUntilItIsRepeated` failed before the fix. `interrupted_restore_forms_empty_cluster.py` passes with both signals.
