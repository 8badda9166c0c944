# HANG-601: a leader in a crash loop won after each restart, without end

**Found by** the [large campaign](large-campaign-of-outages.md) (seed 602040030).

**Symptom.** A replica crashed soon after each election, before its first entry had committed, and another voter had restarted. In a script the term reached 29, with no write in 40 s.

**Cause.** Each leadership left it the longest log, which the restarted voter waited for. The backoff after a failed leadership was only in memory, so each start was the best candidate after 1 s.

**Fix.** A start counts as a resignation if the log ends in this replica's own leadership, of whose term it knows no commit. It then lets the others campaign first, if they are a quorum. Writes resume after 3.9 s.
A leader that had committed is not held back, so a restart of all keeps its leader.

**Test.** `BlackHoleTest.leaderThatCrashesBeforeItsFirstCommitDoesNotWinAfterEachRestart`.
