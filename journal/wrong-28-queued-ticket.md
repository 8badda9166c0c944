# WRONG-28: a queued change undoes a later one

**Found by.** An independent tester of the fixes of operators' changes (a model). It is a regression of the fix of WRONG-7.

**Symptom.** With 8 callers announcing sales, a pin undid one that was submitted 600 ms later, in 8 of 8 rounds, and in none at e15b2a44.

**Cause.** A request for a ticket waited in the `Administrator`'s queue, and was dated when it left it. The gateway subtracts only the transit from its last attempt.

**Fix.** The leader dates the ticket at the request's arrival. WRONG-7 has the fix for a last attempt that is delayed in the network.

**Cost.** No format or message changes.

**Test.** `ChangeOrderTest.changeWhoseTicketIsQueuedDoesNotUndoLaterOne`, which failed without the fix. The planted bug is `ticket-dated-after-queue`.

**Rerun.** `queued_ticket_undoes_later_change.py` passes: 0 of 8 rounds at 600 ms.
