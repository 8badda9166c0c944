# LOSS-36: a backup omitted the retained records before a lost one

Found by an independent tester of the backup and recovery fixes (a model). It is a regression of the fix of [OTHER-31](other-31-stale-feed-prefix.md).

## How it showed

One feed record was lost, and one other replica had a smaller size limit. A backup from a replica that served indexes 1 to 104 started at 106, and exited with 0. A read without `from` skipped them too.

## Cause

Both started after the last absent range that any one replica's retention had passed. An absent range does not show whether its records expired or were lost.

## Fix

A backup has every record that its replica retains, whatever the peers' retention, and exits with 1 if they have a gap.
A read without `from` skips a gap only if the retention of more than half of the peers that have sent a heartbeat has passed it. It names its start in `truncated_before`.

The majority rule was rejected for backups by reasoning: a replica with a larger limit than all others would still omit its history silently.

## Cost

A backup from a replica that was down for longer than the retention exits with 1 until its old records expire, unless `--feed-from` is after the gap.
If at least half of its peers were down too, a read without `from` starts at the old records, and then gets `log_compacted`.

## Tests

`ExpiredGapTest` now checks the backup's records, and failed before the fix. `FeedStartTest` covers the majority. The script is `backup_omits_records_before_lost_one.py`.
`returning_replica_serves_expired_prefix.py` required the omission, as exit code 0 on the returning replica. There it now requires the old records and the report of the gap.
