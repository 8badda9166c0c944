# WRONG-413: the Java client listed another buyer's orders

Found by an independent tester of the clients (a model).

## Symptom

`ListBuyerOrders` for a name that was cut within a surrogate pair returned the orders of the buyer `ada?`.

## Cause

Protobuf encodes an unpaired surrogate as a question mark. The client checked for that in a list of operations, which later lookups by buyer and by access code did not join.

## Fix

It checks every request, except five frequent reads that have only ids. A new operation is thus checked by default.

## Test

`CallLifecycleTest.lookupWithAnUnpairedSurrogateIsInvalid`.
