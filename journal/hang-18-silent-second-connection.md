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

## The second fix

That lead was right by reading: only the first connection had probes. While any call is in flight, every other open connection that has been silent for 500 ms now gets a probe. It is closed if the silence lasts for the liveness timeout and 1 s more, while the first connection shows a ready replica without overload. All replicas' silent connections are thus replaced at once, after about 2 s.

`silentConnectionWithoutProbesIsReplaced` now allows no timeout. It and `idleSilentConnectionIsReplacedWhileACallIsPendingOnAnother` failed on the old code. The script has no timeout in any round.

Cost: up to two status requests a second on each idle connection of a busy client. At an overloaded replica the 8 s remain.
