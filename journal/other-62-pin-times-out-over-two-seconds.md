# OTHER-62: a `SetPolicy` without a ticket times out over a round trip of 2 s (open)

**Found by.** The developer of the fix of WRONG-29 (a model), in the simulator. An independent tester of the settings fixes (a model) saw it once on real processes. e15b2a44 has it too.

**Symptom.** The change is `unknown` at a replica whose round trip to the leader is 2 s or more. It may take effect.

**Cause.** The gateway needs one round trip for the ticket and one for the change, within one request's timeout. a1eed24f fixed round trips from 1.6 s to 1.9 s, and the expected failure and the README row were then removed although this rest remained.

**Why it is open.** No fix was tried. The outcome is `unknown`, so no data is lost and no answer is wrong.

**Test.** `DelayedChangeTest.plainPinOverARoundTripOfTwoSecondsIsAcknowledged` is expected to fail.
