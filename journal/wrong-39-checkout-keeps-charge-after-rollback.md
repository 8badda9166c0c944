# WRONG-39: after a rollback by restore, the checkout keeps a lost order's charge

Found by an independent tester of the operator's tools (a model). It is a regression of the fix of [WRONG-8](wrong-8-checkout-refunds-removed-order.md).

## Symptom

After a backup, an upgrade, a checkout and a restore with e15b2a44, the rerun printed `missing: o13` and refunded nothing.

## Cause

The checkout refunded only on `lost_after`, which a restore by e15b2a44 does not record.

## Fix

Both checkouts save the log time of the purchase, which they read from the feed. Log time never decreases in one history, and a restore continues it from the backup.
So if the first entry kept has a higher index than the order but an earlier log time, the backup preceded the order, and the charge is refunded. That never holds for an order that the shop removed before the backup.

Rejected by reading the code:

- The feed's first index and `truncated_before` give the wall time of the restore, not of the backup.
- Every old client id is `invalid_client_id`, whether it was issued before the backup or after it.
- A hold's deadline minus its time to live is cheaper to read, but an extension by another session would make it too high, and cause a wrong refund.

## What stays open

e15b2a44 advances log time from the restored replica's start to the first election. An order that followed the backup by less than that time is still `missing`.
An independent tester of the backup and recovery fixes (a model) showed that with `released_restore_is_not_refunded.py`, which starts the other replicas 15 s after the restored one.
So is one without a saved log time, and one that is rerun after the earlier log times have left the feed.
The restored cluster then answers alike for a lost order and for one that was refunded before the backup. Only the backup's index separates them, and the examples' README gives the shop that rule.

## Cost

One feed read and one saved value for each completed checkout. If the feed is unavailable, the checkout completes after the client timeout, without a log time.

## Tests

In `CheckoutContract`, `refundsAnOrderThatARestoreWithoutLostAfterLost` failed on the old code in both languages. `doesNotRefundARemovedOrderAfterARestoreWithoutLostAfter` covers the opposite mistake.
`checkout_keeps_charge_after_rollback_restore.py` passes with the real e15b2a44.

The expected failure `refundsAnOrderThatARestoreOfProtocol2Lost` passed with this fix. Its second backup now has a log time beyond the purchase's, so that it shows what stays open.
