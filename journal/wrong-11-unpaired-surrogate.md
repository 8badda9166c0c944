# WRONG-11: an unpaired surrogate merges buyers

Found by an independent tester of the clients (a model).

## Symptom

Over gRPC, one buyer refunded another's order.

## Cause

Protobuf's encoder replaces an unpaired surrogate with `?`.

## Fix

The client reports `Invalid` for one in any text of a write, `ListHolds` or `ListOrders`, before it sends the request.

## Tests

`CallLifecycleTest.unpairedSurrogateIsInvalidAndNotSent`; it failed before the fix.

On real processes, `unpaired_surrogate_merges_buyers.py` passes.

## Cost

One reflective pass over the fields of those requests, on the caller's thread. It was not measured.
