# OTHER-891: the status hid the wait of an upgrade

Found by an independent tester of the operator's tools (a model), on real processes.

**Symptom.** While an upgrade from cffc894 [waited for two absent replicas](loss-313-a-copied-state-votes.md), `sunlog status` said "degraded. a-1 leads, and has a write quorum", although no write was served. The manual defines `degraded` as a state in which writes complete.

**Cause.** The wait stops the applier, and the diagnosis looked only at the leader and its links.

**Fix.** A replica's status says whether it has stopped at the state check. The diagnosis is then `starting`, and names the wait and the absent replicas.
"The state is unconfirmed" alone would be wrong: that also holds for an empty replica that joins such a log later, while its peers serve writes.

**Test.** `LogComparisonTest.diagnosisNamesTheWaitForAbsentReplicas`.
