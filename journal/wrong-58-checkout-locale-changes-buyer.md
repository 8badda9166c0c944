# WRONG-58: a checkout that is rerun in another locale refunds a valid order

Found by an independent tester of the clients (a model).

## Symptom

The Java checkout for `José` was killed after its purchase, and rerun with `LC_ALL=C` after a restore. It refunded the charge, and the order stayed.

## Cause

Java replaced the argument's non-ASCII bytes with U+FFFD, so the rerun searched the orders of another buyer. Node.js does the same with invalid UTF-8, and the counters example merged such names.

## Fix

All examples refuse U+FFFD. That alone misses a Latin-1 locale, which decodes every byte. So both checkouts also save the event and the buyer before their first write, and refuse a rerun with others.

## Tests

`CheckoutContract.rejectsAnUndecodableBuyer`, `rejectsARerunWithAnotherBuyer` and `CountersTest.rejectsAnUndecodableName` failed before the fix. The script is `checkout_locale_refunds_valid_order.py`.

## Cost

One more synced file for each checkout. A checkout that older code started has only the check for U+FFFD.
