# LOSS-309: pruning deleted the base that a recovery's writes needed

Found by an independent tester of the operator's tools (a model).

## How it showed

The surviving disk was older than the latest base. With `--keep 60s`, a sale of 42 s ago, after the recovery, could no longer be restored.

## Cause

`Pruner` kept the last old base, although that was in the lost history.

## Fix

A base cannot become the first while a later timeline forks from a restorable index before it. That ends when the timeline's own base is old enough.

## Tests

`PruningTest.baseBeforeTheIndexThatARecoveryKeptStaysWhileItsWritesNeedIt` and `ArchiveSimulationTest`. `pruning_after_recovery.py` passes.
