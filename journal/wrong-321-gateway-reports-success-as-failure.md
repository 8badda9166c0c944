# WRONG-321: a gateway reported a change or a recovery that took effect as failed

Found by a design review and reproduced by an independent tester of the clients (both models).

## Symptom

The upstream connection lost a reply. A change with `expected_revision` took effect and was answered `rejected`, 12 of 12 times. A confirmed recovery ran and was answered `invalid`, 2 of 2 times.

## Cause

That of [WRONG-320](wrong-320-gateway-repeats-change.md): the retry was a new request. It conflicted with the revision that the first attempt had made, or found a cluster that needed no recovery.

## Fix

A forwarded change gets a client id first, and a confirmation a token. `Session` recognized a confirmation by equality with a constant, which an unknown field defeats; both paths now test its three fields.

## Test

`ForwardedRequestTest.allCopiesOfAnOperatorsRequestHaveOneIdentity`.
The tester's scripts dropped all replies from before the request on, so they now lose the preparatory step, and nothing takes effect. Their replacements drop the replies from the first request with an effect on.
