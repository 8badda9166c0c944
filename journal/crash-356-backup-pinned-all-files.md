# CRASH-356: a backup kept every snapshot file

## How it showed
A tester, a model, ran a backup at 1 MiB/s beside 800 check-ins a second. After 20 s a state of 63 MiB had 250 MiB of files, and the replica stopped on its full volume.
A backup that a lagging replica refused had the same effect until the next full collection.

## Cause
The pin was a counter that suspended all deletions, because a capture's parts move to later snapshots until it resolves them. One path threw without releasing it.

## Fix
A capture resolves its parts before its first byte, and its `SnapshotPin` then keeps only their files. Those count in [the volume's sum](volume-budget.md), and are deleted within 100 ms of the release.
A refused backup, and a capture whose caller has timed out, close their pins.

A pin can still keep twice the state's size. If the volume is nearly full, storage ends the pins that keep obsolete files, and the transfer fails with a message that says so.
A capture reads 256 KiB at a time and closes the file, because a deleted file that a stalled transfer has open would free no space.
Ending pins whenever a whole further snapshot would not fit was rejected: most saves write a small part, so it would fail backups that complete.

## Tests
`VolumeSharesTest` and `BackupPinTest`.
