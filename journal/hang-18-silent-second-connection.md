# HANG-18: a silent second connection is never replaced

Found by an independent tester of the clients (a model).

## Symptom

With a timeout of 5 s and two connections, half of the sessions timed out indefinitely.

## Cause

Only an attempt that was 8 s old closed a connection without probes, and a call with a shorter timeout never is.

## Fix

Each link measures its own silence, from the first attempt after its last response.

## Tests

`CallLifecycleTest.silentConnectionWithoutProbesIsReplaced`; it failed before the fix.

On real processes, `silent_connection_is_never_replaced.py` passes.

## Cost

Calls on that connection still time out during the first 8 s.

## Lead

In one run by an independent tester of the fix (a model), timeouts returned in the script's last round. The probable cause is that each other replica's silent connection costs 8 s at its first use.
