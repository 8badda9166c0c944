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

## An attempt for the restarted candidate

The candidate stored the term of its `f + 1` votes in its metadata, and a leader committed nothing before its own first entry was durable.
The expected failure then passed, as did `UncommittedTailTest`, `SlowDiskTest`, `FastElectionTest`, `DiskFaultTest` and `FailoverTest`. No campaign ran.
It is not in the product. It changes the commit rule of every election and the metadata, and no time was left to test that independently. It also covers only a candidate that saved its count and then leads the recovery.

No fix covers the whole case. One survivor holds the sale, and the other five vote for a candidate that lacks it. That candidate's disk and two more are then lost.
In one run, those two hold the sale too, so it was acknowledged and the election fails. In the other, the leader crashed before its fsync, so both lack it and vote, and the winner commits another order with that id on the three lost disks. The survivors receive the same messages in both.
