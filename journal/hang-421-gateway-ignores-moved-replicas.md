# HANG-421: a running gateway ignored the addresses of moved replicas

Found by an independent tester of the operator's tools (a model).

## Symptom

The replicas were moved one at a time as the manual says, and the gateway got its new files each time. Each move silently cost it an upstream. After the last, or after two and a crash, every request was `unknown`.

## Cause

A gateway watched only its certificates and tokens, and a client's endpoints were fixed.

## Fix

The gateway also watches its configuration file, and `SunlogClient.replaceEndpoints` gives a moved replica's state its new address. A changed number of replicas is refused with a warning, as the replica set is fixed.
New clients for each change would have needed no new method, but would end every stream and pending request at the replicas that stayed.

## Test

`SunlogGatewayTest.gatewayReloadsTheAddressOfAMovedReplica`.
