# HANG-925: an old handoff kept the only possible winner out of an election

The simulator's campaign found it with seed 1762, before a release had it.

**Symptom.** Nine replicas, seven of them fully connected, had no working leader for 9.6 s. Four gateways missed the limit of 10 s for a write.

**Cause.** Since the fix of [HANG-603](hang-603-failed-leaderships-add-up.md), an unreplicated handoff entry counted as a resignation, after which a replica lets the others campaign first for 10 s. Here the former leader then followed its successor, and had the longest log when that one failed. The replica with the next longest log could not reach a voter that it needed, and refused its vote to the shorter logs. So only the former leader could win, and it did not campaign.

**Fix.** The backoff after an unreplicated handoff applies only while the log ends in that handoff's term. Only then can that entry make the log the longest. No rule for a vote or a commit has changed. In the seed, the same replica wins at 18.0 s instead of 24.1 s.

**Not fixed.** `HolderBackoff` judges by links alone whether the others can elect a leader, and ignores their logs. By reasoning, the same cut links can still delay an election until 6 s after the last leader's message, after a real resignation or while the log ends in the handoff's term. No test shows that.

**Test.** `CombinedOutageTest.lostHandoffEntryDoesNotDelayTheElectionAfterTheSuccessorFails`.
