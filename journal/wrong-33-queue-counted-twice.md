# WRONG-33: a ticket is dated too early

**Found by.** An independent tester of the core's fixes (a model). It is a regression of 5e3517ed.

**Symptom.** With 820 ms of delay towards a gateway, and announcements queued at the leader, a change was `superseded` by one that had been acknowledged before it was sent.

**Cause.** The gateway used its own cluster time to decide whether a slow ticket had been delayed on the way out. Delayed heartbeats lower that time, so the wait in the leader's queue looked like transit, although the leader had already subtracted it.

**First attempt.** Limiting the correction to 40 ms fixed the script, but reopened a case of WRONG-7: `changeWhoseAttemptsAreAllDelayedDoesNotUndoLaterOne` failed.

**Fix.** The receiver of a request measures its delay instead. It knows the offset between the send and arrival times of the sender's fastest recent heartbeat, and returns the request's arrival less that offset. A proxy converts the value again. The gateway subtracts what the request took longer than a heartbeat, so only half the round trip remains an estimate, and the deferral of acknowledgements covers that.

The offset first had a window of 0.5 s. That is shorter than the round-trip estimate's, so for a moment neither included a new delay, and `changeThatIsDelayedTooBrieflyForAnotherAttemptDoesNotUndoLaterOne` failed. It is now 1 s. For up to 2 s after a gateway's clock has stopped, the offset is too low, and the excess of a third slow attempt then counts as transit.

**Cost.** 8 bytes in a ticket's reply, from protocol 3 on.

**Test.** `ChangeOrderTest.changeThatIsQueuedIsNotSupersededAlthoughItsGatewaysTimeIsLow`, which failed without the fix. The planted bug is `ticket-queue-counts-as-transit`. It and `change-acknowledged-at-once` survived once pins waited for a round of file reads (WRONG-29), so their tests now use announcements. `slow-ticket-is-used` survived the new measurement, and has a new test with a stopped clock.
