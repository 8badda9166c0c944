# OTHER-20: init accepts contradictory settings

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** `init` accepted a `replication_quorum` below `min_replication_quorum`, with which no replica starts.

**Cause.** `Settings.parse` did not call `validateFor`.

**Fix.** It now does.

**Cost.** None.

**Test.** `ServerConfigurationTest.quorumBelowItsMinimumIsRefused`. It was not run without the fix.

**Rerun.** The script passes.
