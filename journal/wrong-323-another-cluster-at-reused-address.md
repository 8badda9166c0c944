# WRONG-323: a gateway used another cluster at a reused address

Found by an independent tester (a model).

## Symptom

One replica of the cluster `sales` stopped, and the cluster `trial` started at its address, without TLS. The gateway used both: it sold a sold seat, and 5 of 100 linearizable reads said `free`.

## Cause

Every probe returned `cluster_id`, but neither client library compared it, and the gateway used its own only as a metric's label.

## Fix

Clients name the cluster that they expect in each request, a server of another cluster executes nothing for them, and they stop using its endpoint. A gateway expects its configured id. [The design entry](cluster-identity-in-clients.md) has the rules and their limits.

## Tests

`OtherClusterTest` and three tests in `retries.test.js` cover the two libraries' rules. `UpstreamConnectionTest.callerOfAnotherCluster…` covers the header on each transport, and `SunlogGatewayTest.gatewayOfAnotherClusterIsNotReady` the gateway.
