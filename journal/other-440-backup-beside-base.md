# OTHER-440: a backup failed while the archive wrote a base

Found by reading, by an independent tester of the operator's tools (a model).

## How it showed

The test below got `overloaded`, with "the replica is already sending a backup", although another follower was free.

## Cause

A replica sends one state at a time. The archive and a backup both choose the nearest follower, and a backup tried no other.

## Fix

`Admin.writeBackup` tries the next ready follower after that refusal, if it has written no byte.

## Tests

`BackupBesideBaseTest`.
