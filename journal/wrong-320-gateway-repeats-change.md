# WRONG-320: a gateway ran an acknowledged change again

Found by a design review and reproduced by an independent tester of the clients (both models).

## Symptom

A follower paused for 0.2 s. An operator set the objective twice through a gateway, without `client_id`, and got `ok` twice. When the follower resumed, the first value was back: 10 of 16 rounds.

## Cause

A gateway forwards through the Java client's dispatcher, which copies an attempt after a stall of 50 ms or a failure. That is safe only for a request with an identity, and `Session` supplied it; `forwardRequest` bypassed `Session`. Each replica gave its copy of an anonymous change a new client id.

## Fix

`OperatorRequests` completes an operator's request before its first attempt, for sessions and for forwarded requests. An anonymous change gets a client id of its own, and `opens_at_ms` in place of `delay_ms`. The gateway adds no `expected_revision`, so the answers stay those of a replica.

One attempt without a retry would have saved a round trip, but answers `unknown` after every stall, and leaves the operator to resend without an identity. The cost of the fix is one `CreateClient` for each anonymous change, and the gateway's clock now dates a `delay_ms`.

| Request that can be resent or copied | Why a copy is harmless |
|---|---|
| A write; a change with a client id | Its sequence. Without a client id, a write is `invalid` in every attempt |
| An anonymous change | The new client id |
| A confirmed recovery | Its token; see [WRONG-321](wrong-321-gateway-reports-success-as-failure.md) |
| `CreateClient`; a recovery's report or preparation; reads; streams | No effect |
| A backup; the status of one endpoint | One attempt, and no effect |

The TypeScript client has no operator's requests.

## Test

`ForwardedRequestTest.allCopiesOfAnOperatorsRequestHaveOneIdentity` loses the reply to each kind of request. With real processes, 0 of 8 rounds failed after the fix.
