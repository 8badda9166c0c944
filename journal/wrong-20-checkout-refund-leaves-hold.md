# WRONG-20: a checkout refunds its charge, but leaves its hold

Found by an independent tester of the clients (a model).

## Symptom

A checkout was killed after its charge, and rerun after a restore. It refunded the charge. The payment's delayed webhook then purchased the hold: an order without a charge.

## Cause

The checkouts took their look-up for conclusive once their own session had ended, although another session could still purchase the hold.

## Fix

Both checkouts release the hold with a new client id before each look-up, and require `ok` or `rejected`. That also covers a rejected purchase that leaves its hold. The charge is refunded last, when neither a hold nor an order remains.

Repeating the purchase with a new client id would keep the sale, but a lost order would get a second id, which differs from the saved result. It was not tried.

## Cost

A failed checkout makes up to two more releases.

## Tests

`CheckoutContract.releasesTheSurvivingHoldOfALostOrder` is new. `refundsWhenTheSessionExpiredBeforeThePurchase` and `refundsAfterARestoreBetweenTheChargeAndThePurchase` asserted the leftover hold, and now assert none. All three failed on the old code (run in Java), and pass in both languages.

On real processes, `checkout_refund_leaves_hold.py` passes.
