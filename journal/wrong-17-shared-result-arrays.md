# WRONG-17: results share arrays with the state machine

Found by an independent tester of open leads (a model).

## Symptom

A state machine that returned its own array gave 1,000 equal results, and a caller that changed an answer made replicas diverge.

## Cause

The replica kept the returned arrays, in the sessions and in outcomes.

## Fix

It copies each result at the call.

## Tests

`ResultOwnershipTest`; it failed before the fix.

On real processes, `result_arrays_are_shared.py` passes.

## Cost

One copy of each result, also for the inventory. It was not measured by itself.
