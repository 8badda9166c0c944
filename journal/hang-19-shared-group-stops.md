# HANG-19: calls block after a shared event loop group has stopped

Found by an independent tester of the clients (a model).

## Symptom

Pending calls never ended if the group stopped before `close()`.

## Cause

The timeouts run on the loop, and `close()` returned at once for a stopped one.

## Fix

A listener of the loop's termination ends the calls as `client_closed`. `close()` removes it.

## Tests

`SharedGroupTest`; it failed before the fix.

On real processes, `requests_hang_after_shared_group_shutdown.py` passes.

## Cost

None.
