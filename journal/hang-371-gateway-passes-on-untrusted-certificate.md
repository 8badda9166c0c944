# HANG-371: a gateway that could not verify the replicas answered `invalid`

Found by an independent tester of the clients (a model).

## Symptom

After a switch of the authority, one of two gateways still had its old files. It answered `invalid`, `untrusted_certificate`, so a client that listed both failed 20 of 20 orders.

## Cause

The upstream client has two refusals of credentials, and the gateway translated only `unauthenticated`. The manual's steps for a rotation copied only the replicas' files.

## Fix

Both become `unknown`, `no_leader`, so clients fail over. The manual's steps now name the gateways.

## Test

`RequestForwarderTest.refusalOfEitherEndsCredentialsMakesTheCallerFailOver`.
