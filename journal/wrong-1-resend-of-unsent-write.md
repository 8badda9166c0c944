# WRONG-1: repeating `resendWrite` creates two orders

Found by an independent tester of the clients (a model).

## Symptom

A write timed out before it had a sequence. Two resends of its `Unknown` made two orders.

## Cause

Its request had no client id, so each resend was a new write. An operator's change whose `prepare` had failed had the same defect.

## Fix

Such a request gets a placeholder in its `client_id` or `ticket`, which survives serialization. `PlaceholderTable` gives every resend the identity that the first one took. Another process cannot know whether a resend has run, so it answers `session_expired`, which callers already handle.

Rejected: a holder in the `Unknown`, which leaves a stored request unsafe; and a client id made locally, which needs the cluster id.

## Tests

`CallLifecycleTest.allResendsOfAnUnsentWriteHaveOneIdentity`, `anotherClientGivesAnUnsentWriteNoNewIdentity` and `allResendsOfAnUnpreparedChangeHaveOneTicket`; all failed before the fix.

On real processes, `resend_doubles_unsent_write.py` passes.

## Cost

A stored request that was never sent is no longer executed by another process. The changelog has the step. The callback form `submitRequest` passes the request without a placeholder.
