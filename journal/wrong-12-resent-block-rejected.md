# WRONG-12: a repeated `seat block --section` reports a false rejection

Found by an independent tester of the box office (a model).

## Symptom

After the event's deletion, the repeat printed `rejected: event_not_found` for a block that had taken effect.

## Cause

The command reads the seat map first, and reported that read's rejection as the write's.

## Fix

In a resend, a failed lookup is `unknown`. The advice for a resend names the resolved `--from` and `--count`, with which the repeat needs no lookup and prints the first result.

## Tests

`RemoteCommandsTest.failedLookupOfAResentBlockIsUnknown`.

On real processes, `block_resend_false_rejection.py` passes.

## Cost

None.
