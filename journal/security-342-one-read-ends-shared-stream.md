# SECURITY-342: one small read ended a gateway's shared upstream stream

Found by an independent tester of the guards, and again as SECURITY-410 by one of the clients (both models).

## Symptom

A rate-limited `read` token sent eight `GetSeat` calls a second, each with an unknown field of 100 nested groups. Other callers sold 6 to 10 seats in 15 s through that gateway, and 1,150 at a replica. Calls of 4 MiB did the same.

## Cause

The gateway parsed the bare message, and forwarded it inside a `Request`, which is one level deeper and 50 bytes longer. The replica failed the whole `Execute` stream, and the gateway resent the request to every replica for 5 s.

## Fix

- A request that cannot be parsed is `invalid` under its own `request_id`, and its stream continues.
- A unary call may nest one level less than protobuf allows, so a gateway forwards only what parses.
- The dispatcher checks every request's size; only sessions did.
- A gateway refuses a request other than a write above 64 KiB. Calls just below 4 MiB broke no stream, but cost the others 40% of their sales.
- `SharedReads` kept the last 256 distinct `GetEvent` requests of each event loop, whatever their size. It now ignores those above 512 bytes. This was found by reading.

Dropping unknown fields was rejected: a gateway that is older than the replicas would silently remove a condition from a write, and known fields can nest too.
After the fix, the gateway sold 1,198 seats beside the nested reads, and a replica 1,197.

## Tests

`UpstreamConnectionTest.unparsableRequestDoesNotEndItsStream` and `gatewayRefusesACallThatItsEnvelopeWouldMakeUnparsable`, `ForwardedRequestTest.requestAboveTheLimitOfTheSharedStreamIsNotSent`, `SunlogGatewayTest.gatewayRefusesALargeReadItself` and `SharedReadsTest.oversizedReadIsNotRetainedForSharing`.
