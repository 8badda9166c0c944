# OTHER-21: Ctrl-C just after a write's response prints nothing

Found by an independent tester of the clients (a model).

## Symptom

The order existed, but the command printed neither it nor its client id.

## Cause

The shutdown hook was removed at the response, and the result was printed only after the client had closed.

## Fix

The result is printed before the client closes, and the hook stays until the result or the error line is out. A resend is no longer advised after `invalid_client_id`, which the tester had as a lead.

## Tests

`RemoteCommandsTest.interruptNamesAWriteUntilItsOutcomeIsPrinted`.

On real processes, `tools/reproductions/clients/interrupt_hides_committed_write.py` passes.

## Cost

None.
