# HANG-3: reads of a sold-out event stall replicas

Found by an independent tester of the box office (a model).

## Symptom

With 1,000 best-available holds pending on 4,000 sold-out sections, reads blocked the protocol thread for up to 14 s.

## Cause

A conflict test searched the whole event for each pending hold, and counted that as one of its 1,024 cheap writes.

## Fix

A search is charged by the blocks that it visited, and a write by the seats that it names, which had the same mistake. A selection equal to the last unavailable one is not searched again.

## Tests

`ConflictCostTest` counts visited blocks. Its counter came with the fix, so it was not run on the old code. Its first version expected no conflict with 1,000 pending holds; one search and 1,000 writes exceed the budget, so it uses 500.

On real processes, `sold_out_conflict_test.py` passes.

## Cost

A test that runs out of its budget assumes a conflict, so such a read waits for the pending writes.
