# WRONG-54: a resent change without a ticket undoes a later one

Found by an independent tester of the clients (a model).

## Symptom

A Java client was cut off, and its `setPolicy` and `announceSale` ended as `timeout` before they had tickets. Another operator resumed the controller.
`resendWrite` then paused it again, and announced the sale 30 s late.

## Cause

The placeholder that stands for the ticket had no time, so `ticket_delay_ms` counted from the resend.

## Fix

The placeholder of a change contains its submission time on the client's monotonic clock. Only the issuing client accepts a placeholder, so no other clock interprets it.
The resend still has a whole client timeout.

## Cost

One clock reading for each request with a future. A first resend after more than 24 days exceeds the range of `ticket_delay_ms`, and is `Invalid`.

## Tests

`CallLifecycleTest.resendOfAnUnpreparedChangeCountsItsDelayFromTheFirstSubmission` failed on the old code.
In `resent_change_undoes_later_one.py` the pause is now `superseded`, and the sale is 0.1 s late.
