# SECURITY-3: connections without a token take the whole cap

Found by an earlier review (a model), and shown on real processes by an independent tester of limits (a model).

## Symptom

With 104 idle gRPC connections at a cap of 104, an admin token got 503.

## Cause

Permits went out in the order of arrival, and never came back from a connection that had presented no token.

## Fix

An excess connection that presents a valid token replaces the oldest connection without one. A connection whose token was removed counts as such, and so does one without traffic for 10 s: idle streams otherwise locked out new clients. Closing one at each accept was rejected: new clients would close each other, and health checks, during their handshakes.

Peer handshakes run on the protocol thread, where 128 could fall into one turn; the tester's 6,431 handshakes in 8 s delayed writes by up to 0.32 s. `HandshakeLimiter` now passes 8 reads of unauthenticated connections to TLS in each tick, and the others wait in order. Two alternatives were rejected by reasoning: a limit on accepts lets idle connections send their hellos together, and an executor for the TLS engine's tasks moves only what the provider delegates.

## Tests

`RequestAdmissionTest.connectionsWithoutATokenGiveWayToThoseWithOne` failed on the old code. `idleConnectionWithATokenGivesWayToANewOne` covers idle ones.

`PeerTlsTest.answersABurstOfHandshakesOverSeveralTicks` failed without the limiter.

On real processes, `idle_grpc_connections.py` passes, and a secured cluster of nine forms with the limiter. The handshake flood was not rerun.

## Cost

At the cap, an idle connection, or a health checker's persistent one, can be closed.

The peer port completes about 400 handshakes a second.

## Second fix

With the limiter, a flood of over 400 handshakes a second filled the 128 unidentified connections, so a peer's connection waited behind it and could be closed as the oldest. Now the host with the most unidentified connections loses its oldest, and hosts take turns at the limiter. `TransportTest.floodFromOneHostClosesNoConnectionOfAnother` and `PeerTlsTest.handshakeOfAnotherHostOvertakesAFlood` failed without that.

Before the handshake, only its address distinguishes a peer. A flood from that address, or from about as many hosts as there are connections, is not told apart. Reserving connections for the peers' resolved addresses was not built: address translation makes them differ from the source addresses.
