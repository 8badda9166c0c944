# SECURITY-411: the documented rotation left the gateways' token valid

Found by an independent tester of the clients (a model).

## Symptom

After the two documented steps, adding `gateway-2` and removing `gateway`, the old token still had the `write` role, and every gateway still used it.

## Cause

`init` always gave the gateways the token named `gateway`, and added that name if it was missing, which kept its secret.

## Fix

The gateways get the token `gateway-N` with the highest N, or else `gateway`, and `init` adds the latter only if there is neither. The documented steps then work unchanged.
A new key for the token's name was rejected, because the steps would still have failed silently without it. Any name that starts with `gateway-` would also match a token for a payment gateway.

## Test

`SecuredGatewayTest.rotationReplacesTheGatewaysToken`.
