# LOSS-18: retention deleted entries under a running backup

Found by an independent tester of the operator's tools (a model).

## How it showed

With the feed at its size limit, a backup exited with 0 and had a gap in its feed.

## Cause

Nothing kept the segments that the backup had yet to read, and the command looked for a gap only with `--feed-from`.

## Fix

A backup pins the feed from its next index on, unless the volume's reserve is used. Any gap in the file makes the command exit with 1.

## Cost

The feed can exceed its limit during a backup. An offline backup of a replica with a gap now exits with 1 too.

## Tests

`BackupRetentionTest` covers the pin; the exit code has no test. `backup_overtaken_by_retention.py` passes.
