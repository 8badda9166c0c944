# SECURITY-3: connections without a token take the whole cap

Found by an earlier review (a model), and shown on real processes by an independent tester of limits (a model).

## Symptom

With 104 idle gRPC connections at a cap of 104, an admin token got 503.

## Cause

Permits went out in the order of arrival, and never came back from a connection that had presented no token.

## Fix

An excess connection that presents a valid token replaces the oldest connection without one. A connection whose token was removed counts as such, and so does one without traffic for 10 s: idle streams otherwise locked out new clients. Closing one at each accept was rejected: new clients would close each other, and health checks, during their handshakes.

Peer handshakes still run on the protocol thread. At most 128 are in progress, and the tester's 6,431 handshakes in 8 s delayed writes by at most 0.32 s and caused no election, so that was not changed.

## Tests

`RequestAdmissionTest.connectionsWithoutATokenGiveWayToThoseWithOne` failed on the old code. `idleConnectionWithATokenGivesWayToANewOne` covers idle ones.

On real processes, `idle_grpc_connections.py` passes.

## Cost

At the cap, an idle connection, or a health checker's persistent one, can be closed.
