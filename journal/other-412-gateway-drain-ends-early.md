# OTHER-412: a draining gateway failed requests that it had accepted

Found by an independent tester of the clients (a model).

## Symptom

Ten callers with idle connections ordered 1.1 to 1.3 s after a gateway's SIGTERM. All got `unknown`, "the client is closed", and 9 or 10 of the orders took effect. A replica answered all ten.

## Cause

The gateway had its own copy of the drain's wait. It saw no pending request once, slept 300 ms, and closed without another look.

## Fix

It uses the replica's loop, whose quiet period restarts at each pending request.

## Test

`UpstreamConnectionTest.drainingGatewayAnswersARequestThatArrivesInItsQuietPeriod`.
