# LOSS-306: the writer continued into another restore's history

Found by an independent tester of the operator's tools (a model).

## How it showed

A restore was repeated with the same configuration. If its random index was the higher one, the first restore's writer took the jump for an expired feed, and later pruned the first history.

## Cause

An archive knew its cluster only by name.

## Fix

The streams and headers have the ids of the log's epoch and its ancestors. A stream that does not start with the archive's last entry must share one of them. Where ids are unknown, as in format 1, a jump of 2^38 indexes or more needs a recovery's entry. See [the design](archive-trusts-nothing.md).

## Cost

Archive format 2; upgrade the writer before the replicas. A recovery from a disk that had lost its epoch, or over 16 recoveries while the writer is down, need a new target.

## Tests

`OtherHistoryTest` and `ArchiveSimulationTest`. `archive_accepts_other_history.py` passes.
