# WRONG-16: an archive continued after lost entries

Found by an independent tester who followed up other testers' leads (a model).

## How it showed

`backup --feed-from` an index that a recovery had lost exited with 0, and the archive sold one seat twice.

## Cause

The command tested only whether the feed started too late.

## Fix

If the index lies between a recovery's last kept index and its entry, the command writes the file, names the last kept index and exits with 1.

## Cost

None.

## Tests

`BackupAfterRecoveryTest.archiveContinuesOnlyFromTheEntriesThatTheRecoveryKept` failed before the fix. `backup_feed_from_lost_index.py` passes.
