# LOSS-19: an archive continued beyond the log

Found by an independent tester of the operator's tools (a model).

## How it showed

An offline backup ended in uncommitted entries. `--feed-from` its index plus 1 exited with 0, and the archive lacked an acknowledged sale.

## Cause

The offline backup reported its log's end as `index`, and nothing compared `--feed-from` with the cluster's log.

## Fix

An offline backup reports its commit index as `index`, and the log's end as `last_index`. `--feed-from` beyond the log exits with 1.

## Attempts and what remains

A new field for the index to continue from was built first. It would have left every script that follows the documented procedure wrong.

## Cost

The next file of an archive overlaps an offline backup's uncommitted entries, and replaces them.

## Tests

`BackupAfterRecoveryTest.archiveDoesNotContinueBeyondTheLog`. `feed_from_beyond_log.py` passes.
