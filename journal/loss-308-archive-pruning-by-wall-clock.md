# LOSS-308: a wrong clock shortened or ended pruning

Found by an independent tester of the operator's tools (a model).

## How it showed

After a follower's clock was 31 days slow, `--keep 30d` deleted restore points of a minute ago. A base from a fast clock stopped all pruning until its time.

## Cause

A base had its source's wall time, which pruning compared with another clock.

## Fix

Pruning reads no wall clock. Headers and manifests have the archive's uptime, which the writers' monotonic clocks advance. A base's listed time is the writer's. See [the design](archive-trusts-nothing.md).

## Cost

The writer's downtime extends the retention. Bases of format 1 count as written at the upgrade, so an archive can reach twice its size once.

## Tests

`PruningTest.wrongClocksNeitherShortenNorEndPruning` and `ArchiveSimulationTest`. `pruning_with_slow_clock.py` passes.
