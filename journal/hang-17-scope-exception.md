# HANG-17: an exception from `getCommandScope` hangs a session

Found by an independent tester of the clients (a model).

## Symptom

After one malformed command, every later command of the session blocked.

## Cause

The exception left the session's `actionRunning` set.

## Fix

`RetriedRequest` turns an exception of the submission into a refusal, so its callback runs exactly once. That covers queries and the version methods too.

## Tests

`SessionOutcomeTest.exceptionOfTheScopeMethodFailsOnlyItsCommand`; it failed before the fix.

On real processes, `node_session_hangs_after_scope_exception.py` passes.

## Cost

The caller gets a `RequestFailedException` instead of the state machine's exception.

## Errors and checked exceptions

An independent tester of the clients (a model) showed the same hang with an `OutOfMemoryError` from an absurd array length, and with a checked exception, which Kotlin can throw. The first fix had listed three types. `RetriedRequest` now catches every `Throwable`. `SessionOutcomeTest.errorOfTheScopeMethodFailsOnlyItsCommand` failed without that, and `scope_error_hangs_session.py` passes.
