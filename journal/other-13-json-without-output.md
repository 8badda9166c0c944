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

## Failures without a response

An independent tester of the clients (a model) found that a `quorum set` whose wait timed out, and a `seat block` of an unknown section, still printed nothing. The handler knew only failures that carry a response.

It now prints a line for any command with `--json` that fails without having printed one, usage errors and local commands included. The outcome is `invalid` only if nothing can have taken effect.

`RemoteCommandsTest.jsonHasOneLineForAFailureWithoutAResponse` and `SunlogCommandTest.everyCommandWithJsonPrintsAUsageErrorAsJson` failed on the old code. `json_is_empty_after_accepted_change.py` passes.

## `--json=true`

After a usage error, the handler searched the arguments for exactly `--json`, although the parser also accepts a value. It now accepts `=true` in any case. `SunlogCommandTest.usageErrorFollowsTheValueOfTheJsonOption` covers both values.

A write with a `--dir` that has no cluster is `invalid_argument`, since nothing was sent. Its message names the missing `cluster.json` and the command that starts a cluster, so it was left unchanged.
