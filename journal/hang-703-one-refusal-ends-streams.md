# HANG-703: one replica's expired certificate ended every new stream

Found by an independent tester of the clients (a model), on real processes.

**Symptom.** The nearest of three replicas has a certificate that expires while it runs. Orders still succeed, but each new seat stream and feed of a Java client or a gateway ends with `untrusted_certificate`, until that replica is killed.

**Cause.** The probes use a connection from before the expiry, so the replica stays the nearest. A stream opens a new connection, and took any `invalid` as final.

**Fix.** A refusal of credentials is a failure of that replica, as it already was for requests. A stream ends once every reachable replica has refused (`StreamRefusals`). A backup and the archive's writer had the same mistake, and now try another replica too.

The TypeScript client already passes a replica whose handshake fails. It ends a stream at one `unauthenticated`, which the documented order of a token's rotation avoids.

**Tests.** `ChangeFeedTest.refusedCredentialsEndTheFeedOnlyOnceEveryReplicaHasRefusedThem` and `SeatStreamFailoverTest.passesAReplicaThatRefusesTheCredentials`. A reviewer (a model) added `BackupFailoverTest` and the archive's `RefusedCredentialsTest`, which both fail without the fix.
