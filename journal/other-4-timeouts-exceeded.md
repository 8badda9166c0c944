# OTHER-4: requests outlast their timeout

Found by an independent tester of the clients (a model).

## Symptom

Queued embedded commands ran 22 s after a timeout of 1 s. An operator's change took two of the Java client's timeouts.

## Cause

A queued command was started without a test of its deadline. A change's second step had a deadline of its own.

## Fix

The session fails an expired command before it takes a sequence. The second step gets what the first has left.

## Tests

`SessionOutcomeTest.queuedCommandIsNotSentAfterItsTimeout` and `CallLifecycleTest.changeEndsWithinOneTimeoutOfItsSubmission`; both failed before the fix.

`NodeSessionTest.stopsRetryingAtTheTimeoutAndWhenTheNodeHasStopped` relied on an attempt after a timeout of 1 ns, which the manual rules out. It now has 2 s, with the same assertions.

On real processes, `queued_command_starts_after_timeout.py` and `operator_change_exceeds_timeout.py` pass.

## Cost

None.
