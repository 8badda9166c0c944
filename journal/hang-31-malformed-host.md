# HANG-31: a mistyped endpoint hangs the Java client

Found by an independent tester of the clients (a model).

## Symptom

After a status call to `127.0.0..1`, no later call ended, and `sunlog status` never exited.

## Cause

gRPC throws for such a host when the connection is opened. The exception left the dispatcher's drain marked as scheduled.

## Fix

The link records the exception, and fails at its next flush like any unreachable endpoint.

## Tests

`MalformedHostTest`; it timed out before the fix.

On real processes, `tools/reproductions/clients/mistyped_endpoint_hangs_client.py` passes.

## Cost

None.
