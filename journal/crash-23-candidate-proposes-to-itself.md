# CRASH-23: a candidate sent a proposal to itself

**Found by.** Seed 40018418 of the simulator, at 1872af90. It was not shown on real processes.

**Symptom.** A replica whose clock had just stepped voted for itself, and stopped at an invariant check.

**Cause.** It is a regression of 2aedc859. The expected leader was timed from the vote, but the holding of proposals from the term's start. After a vote over 5 s into a term, a candidate forwarded proposals to itself.

**Fix.** Both are timed from the vote. It has no cost.

**Test.** `TermStateTest.candidateHoldsProposalsAfterALateVoteForItself` failed before the fix, and the seed passes.
