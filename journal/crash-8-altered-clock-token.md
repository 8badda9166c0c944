# CRASH-8: an altered clock token overflows the stack

Found by an independent tester of clocks (a model).

## Symptom

Two reads in one batch, whose tokens were 2^63 ns apart, got no response.

## Cause

The difference overflowed to `Long.MIN_VALUE` in both directions, so `CallerTime.combineWith` recursed without end.

## Fix

`combineWith` compares the times instead of their difference. A token with a negative time, which no replica issues as a usable one, gets an answer without a lease. That is in the core, so that embedded callers are covered too.

## Tests

`CallerTimeTest`; both cases failed before the fix.

On real processes, `altered_token_overflows_stack.py` passes.

## Cost

None.
