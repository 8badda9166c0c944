# LOSS-5: a cancelled embedded command overwrites a later one

Found by an independent tester of the clients (a model).

## Symptom

Under overload, a cancelled command was executed after a later, acknowledged one of its session.

## Cause

A cancelled command that a later one had fenced got `SessionExpired`. The session took that for an eviction and took a new client id, which cannot fence the commands still in flight under the old one. `RetriedRequest` also resent a command after its cancellation.

## Fix

The id is discarded only when its last sequence has expired, which proves that no earlier one can run. If an earlier one expires while its caller still waits, new commands wait for the last one's outcome; without that, a full pipeline would never leave an evicted id. A retry tests the cancellation and the deadline after its backoff too.

## Tests

`SessionOutcomeTest.expiryOfAFencedCommandKeepsTheIdThatFencesALaterOne` and `evictedIdIsReplacedOnceItsLastSequenceHasExpired`; both failed before the fix.

On real processes, `cancelled_command_overwrites_later_one.py` passes.

## Cost

After an eviction, new commands wait for at most one outstanding request.
