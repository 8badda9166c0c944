# WRONG-72: over a long round trip, a pin lost to a slightly earlier edit

**Found by.** An independent tester of the settings fixes (a model). a1eed24f made the loss permanent again, as it is at e15b2a44.

**Symptom.** A stopped replica's file is edited 0.2 s before a pin, and the replica returns over a round trip of 1.8 s. It ignored the pin, also after the delay had ended.

**Cause.** The leader estimates a reply's transit as at most 250 ms, so it dated the edit 650 ms too late, and logged that order.

**Fix.** `SettingsRounds` repeats a slow query if the edit seems later than the pin, but would be earlier had the reply taken the whole round trip.

**Attempts.** The first rule covered only replies that took 1.5 s or more. With delays of 1.4 s and 0.2 s the pin was still lost, probably to a reply in transit when the delay ended.
Half the round trip without a cap was rejected by reasoning: on an asymmetric link a later edit would lose. The first test's delay of 900 ms each way did not show the bug in the simulator, and 800 ms did.

**Cost.** One query for each round trip while the order is ambiguous.

**Open.** The replica follows its file for as long as the delay lasts, since the reply does not show which direction was slow. `pinHoldsOnSlightlyEarlierEditDuringALongRoundTrip` is expected to fail.

**Test.** `UnreadSettingsTest.pinHoldsOnSlightlyEarlierEditAfterALongRoundTrip` failed before, and its planted bug is `ambiguous-settings-reply-accepted`. The script is `upgrade/pin_loses_to_earlier_distant_edit.py`.
