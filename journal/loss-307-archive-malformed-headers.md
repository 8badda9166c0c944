# LOSS-307: pruning wrote headers that no reader accepted

Found by an independent tester of the operator's tools (a model).

## How it showed

A recovery ended during an idle cluster's base. Once that base was the first, the archive could not be opened.

## Cause

The base and the recovery's timeline both took the next segment number, so pruning gave two timelines one first segment. Only the reader checked the order.

## Fix

Pruning limits a timeline's first segment to its last one. The constructor of `SegmentHeader` has the checks, so the writer cannot store what a reader refuses. A timeline that consists of a base alone needs no segment, so the archives that 0.1.0 wrote this way open whole.

## Tests

`PruningTest.baseOfAnIdleClusterCanEndAfterARecovery`, and `ReleasedArchiveTest` with an archive that 0.1.0 wrote and cannot open. For that fixture, a mock of S3 held the base's upload during the recovery. `pruning_corrupts_archive.py` passes.
