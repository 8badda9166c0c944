# WRONG-3: a recovery reused a term

Found by the simulator's campaign, and shown on real processes by an independent tester of the operator's tools (a model).

## How it showed

Two recoveries both had term 2. A directory of the first was admitted after the second, and its lost sale entered every feed.

## Cause

A generation is named by its term, and a recovery took the survivors' term plus one. A disk that had voted in a failed recovery escaped the fence in the same way.

## Fix

A recovery's term is the wall clock in milliseconds, and at least 1,000 above the survivors' term. The request succeeds only once `f + 1` feeds have the recovery entry.

## Attempts and what remains

A random generation id was rejected by reasoning: it needs new messages, and gives no order, so neither side would know which one to stop.
If every survivor is a copy from before an earlier recovery, only the clock orders the two; see [WRONG-4](wrong-4-restore-reissues-ids.md).

## Cost

Terms after a recovery have 13 digits. No format changed. `recover --confirm` also waits for a feed transfer.

## Tests

All four tests of `RecoveryGenerationTest` failed before the fix. `k5_recovery_reuses_term.py` passes.
