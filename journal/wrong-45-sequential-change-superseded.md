# WRONG-45: a sequential change is superseded when a one-way delay begins

**Found by.** An independent tester of the fixes of operators' changes (a model). e15b2a44 has it too.

**Symptom.** A change that was sent after the previous one's acknowledgement got `superseded`, in 4 of 8 onsets of a delay of 450 ms from the leader to its gateway.

**Cause.** The leader defers the acknowledgement by half the old round trip, and the gateway dates the next ticket back by half the new one.

**Fix.** The leader always defers by the highest transit. The cost is that every change takes 350 ms, also on short links. Using the older round trip at the gateway was rejected, because a delayed request could then undo a later change.

**Test.** `ChangeOrderTest.sequentialChangeIsNotSupersededWhenOneWayDelayBegins` failed before the fix. A first version, whose delay began after the acknowledgement, passed.
