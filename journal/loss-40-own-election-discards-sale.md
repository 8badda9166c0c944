# LOSS-40: a recovery discarded a sale because of its winner's own election

**Found by.** A developer of the recovery (a model), while checking the argument of [LOSS-26](loss-26-stop-does-not-save-commit-index.md). It was shown in the simulator only.

**Symptom.** The leader died after it had acknowledged a sale. Its disk and two more were lost during the fast election that followed. One of the six survivors held the sale, and the recovery discarded it.

**Cause.** A term had begun since the sale, so the plan assumed that a lost replica might have led it. But the survivor was that term's candidate, and had six of its votes.

**Fix.** With `f + 1` votes in the fast ballot of the term after its last entry, a replica knows that no other has led that term. Its log shows that it has not either. The term then counts as not begun.

The first fix counted only a replica's own votes in a fast ballot. Fast votes reach every replica, so any survivor now counts them, if the candidate's process still runs: had it won, it would refuse the shorter log. A candidate also counts its votes in an ordinary election.

**What remains.** A restart of the candidate ends the evidence (`saleIsKeptAfterARestartOfTheFailedCandidate`, expected to fail). Storing the votes was rejected by reasoning: a leader can commit on three followers before its own fsync, so after a crash its disk does not show whether it had won.
Only the candidate sees the votes of an ordinary election, and a term that it skipped has none. If the candidate's disk is lost too, LOSS-26's argument applies.

**Cost.** None.

**Test.** `UncommittedTailTest.saleThatOneOfSixSurvivorsHoldsIsKeptAfterAFailedFastElection` failed before the fix. Its first version lost all three disks at once, so no election began. The tests of another survivor and of an ordinary election failed before the second fix. The planted bug is `recovery-ignores-own-votes`.
