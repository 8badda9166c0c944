# OTHER-381: a caller that left failed other callers' `GetEvent`

Found by a design review and reproduced by an independent tester of the clients (both models).

## Symptom

At a gateway, beside 600 connection resets, 65 of 3,302 reads of other callers got "the caller has left or passed its deadline".

## Cause

Equal reads share the newest caller's request, and that caller's cancellation and deadline applied to all.

## Fix

A shared call is abandoned only if all its callers have left, and has their latest deadline.

## Tests

`ForwardedRequestTest.sharedReadOutlastsItsNewestCaller` and `sharedReadHasTheLatestDeadlineOfItsCallers`.
