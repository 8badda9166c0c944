# SECURITY-2: a removed token still acts

Found by an independent tester of limits (a model).

## Symptom

A forced delete whose head preceded the token's removal ran when its body arrived 20 s later. An idle `Execute` stream stayed open.

## Cause

HTTP found the caller at the head, and never again. gRPC tested the revocation only when a message arrived.

## Fix

`Caller` refuses every request once it is revoked. HTTP then authenticates the head again, so a removed token gets 401 and a changed one its new role. A revocation closes the token's open gRPC calls at once.

## Tests

`RequestAdmissionTest`: `tokenThatIsRemovedBeforeTheBodyExecutesNothing`, `roleThatIsLoweredBeforeTheBodyApplies` and `removalOfATokenEndsItsIdleStream`; all failed on the old code.

On real processes, `removed_token.py` passes.

## Cost

One entry in a concurrent set for each open call with a token.
