# OTHER-30: a valid backup was refused if the restore closed its stream

Found by an independent tester of the clients (a model), by reading LOSS-20's fix.

## Symptom

`Backup.readFile` failed with "has a state that cannot be restored: Stream closed" if an embedded `restoreSnapshot` read its stream in a try-with-resources statement.

## Cause

`CheckedFactory` reads the rest of the stream after the restore, and the state machine's `close` had reached the backup's `BufferedInputStream`.

## Fix

The stream that the state machine gets ignores `close`. Every restore passes through it.

## Test

`SnapshotRestoreTest.restoreMayCloseItsStream` failed without the fix. It has no script, and the fix has no cost.
