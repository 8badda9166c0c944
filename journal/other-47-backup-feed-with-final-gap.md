# OTHER-47: `log --backup` refused a feed with a gap at its end

**Found by.** An independent tester of the operator's tools (a model), as a lead. A test of the command showed it.

**Symptom.** The command said "no change feed" for a file with records.

**Cause.** It took the first index of the feed's gapless end as the first record.

**Fix.** It refuses only a file without records. Otherwise it prints the entries, and then fails with `log_compacted` for the gap.

**Attempts and alternatives.** One attempt.

**Cost and limits.** None.

**Tests.** `BackupFeedTest.gapAtTheEndFailsAfterTheEarlierEntries` failed before the fix.
