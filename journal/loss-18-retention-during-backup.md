# LOSS-18: retention deleted entries under a running backup

Found by an independent tester of the operator's tools (a model).

## How it showed

With the feed at its size limit, a backup exited with 0 and had a gap in its feed.

## Cause

Nothing kept the segments that the backup had yet to read, and the command looked for a gap only with `--feed-from`.

## Fix

A backup pins the feed from its next index on, unless the volume's reserve is used. Any gap in the file makes the command exit with 1.

A second independent tester of the operator's tools (a model) showed the same gap in a backup from a replica with a replaced disk. It read its oldest records from peers, which had no pin.
A replica now sends its pin to the peers while it includes a gap (`FeedPin`, protocol 3). The pin also keeps a gap before the oldest local segment from expiring by age.
Refusing such a backup was rejected by reasoning: it would fail the many that no retention threatens, whenever the command names one replica.

## Cost

The feed can exceed its limit during a backup, on the peers until 30 s after it. A peer of e15b2a44 keeps no pin. An offline backup of a replica with a gap now exits with 1 too.

## Tests

`BackupRetentionTest` covers the pin; the exit code has no test. `backup_overtaken_by_retention.py` passes.
`FeedHistoryTest.peersKeepTheGapOfAPinnedFeedUntilThePinEnds` fails with the planted bug `backup-pins-only-local-feed`. `backup_from_replaced_disk_has_gap.py` passes (one attempt).
