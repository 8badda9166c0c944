# LOSS-40: a recovery discarded a sale because of its winner's own election

**Found by.** A developer of the recovery (a model), while checking the argument of [LOSS-26](loss-26-stop-does-not-save-commit-index.md). It was shown in the simulator only.

**Symptom.** The leader died after it had acknowledged a sale. Its disk and two more were lost during the fast election that followed. One of the six survivors held the sale, and the recovery discarded it.

**Cause.** A term had begun since the sale, so the plan assumed that a lost replica might have led it. But the survivor was that term's candidate, and had six of its votes.

**Fix.** With `f + 1` votes in the fast ballot of the term after its last entry, a replica knows that no other has led that term. Its log shows that it has not either. The term then counts as not begun.

**What remains.** The votes are in memory only, so a restart of the candidate forgets them. They do not count if another survivor leads the recovery, or in an ordinary election. Those cases could be narrowed further, which was not attempted.
If the candidate's disk is lost too, it may have won, and LOSS-26's argument applies.

**Cost.** None.

**Test.** `UncommittedTailTest.saleThatOneOfSixSurvivorsHoldsIsKeptAfterAFailedFastElection` failed before the fix. Its first version lost all three disks at once, so no election began. The planted bug is `recovery-ignores-own-votes`.
