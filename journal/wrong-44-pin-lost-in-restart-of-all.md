# WRONG-44: a pin is lost in a restart of all

**Found by.** An independent tester of the fixes of operators' changes (a model).

**Symptom.** One replica's file is edited, a pin is acknowledged, and all replicas restart. If that replica starts last, it ignores the pin.

**Cause.** The fix of OTHER-2 removes from a pin the values that no known file has. A restarted leader does not know an absent replica's file.

**Fix.** While a known file has one of a pin's values, the leader removes none until every replica has reported its file.

A pin that all known files have replaced still ends at once. Waiting there too was rejected, as one dead replica would bring OTHER-2 back.

**Cost.** While a replica has been absent since the leader's start, a pin that was made during a rollout keeps both values, so a return to the old value does not end it.

**Test.** `SettingsEditTest.pinHoldsOnEditedReplicaThatStartsLastInRestartOfAll` failed without the fix, and `replacedPinDoesNotReturnWhileOneReplicaIsStopped` covers OTHER-2. The planted bug is `absent-file-removed-from-pin`.
