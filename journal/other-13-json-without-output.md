# OTHER-13: `--json` prints nothing for some outcomes

Found by an independent tester of the box office (a model).

## Symptom

A failed lookup of `seat block`, and a refused `log`, left standard output empty.

## Cause

They threw without passing through `printResult`.

## Fix

The common exception handler prints the response that caused a failure, unless it has been printed.

## Tests

`RemoteCommandsTest.jsonHasOneLineForAFailure`.

On real processes, `json_without_output.py` passes.

## Cost

None.
