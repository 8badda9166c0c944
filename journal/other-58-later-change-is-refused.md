# OTHER-58: the later of two changes is refused (open)

**Found by.** A review of the guarantees against e15b2a44 (a model). The fix of [WRONG-7](wrong-7-change-undoes-later-one.md) caused it, and had listed it as a limit. The guarantees have the sentence of e15b2a44 again.

**Symptom.** A pin is submitted 400 ms after a conflicting one, and its ticket takes 800 ms to reach its caller. It is `refused`, and the earlier pin stays.

**Cause.** The leader refuses a change whose order the measured delays leave open.

**Attempt.** The leader executed every change that is not certainly earlier. That fixed this case, but an earlier change then undid a later one in 40 cases of `DelayedChangeTest.laterChangeStaysInForce`, and three tests of `ChangeOrderTest` failed. It was removed.

**Why no fix exists.** Let the pin be submitted 400 ms before the other instead, with 800 ms of delay on both of its requests and none on the replies.
The replicas get the same requests at the same times, with the same `ticket_delay_ms`. The pin must run in one case and must not in the other.
Only a clock that callers share with replicas could separate them. A refusal is the one answer that is true in both, and the operator can repeat the change.

**Test.** `DelayedChangeTest.laterChangeRunsAlthoughItsTicketIsDelayed` is expected to fail, and `earlierChangeWhoseTwoStepsAreDelayedDoesNotRun` is the other case.
