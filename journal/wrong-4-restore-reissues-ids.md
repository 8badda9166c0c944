# WRONG-4: a restore reissued ids

Found by an independent tester of the operator's tools (a model). A tester of the box office (a model) found the case of the frozen clock.

## How it showed

A restore within a minute of a recovery issued 91 of 100 order ids again, with a correct clock. Two restores under a frozen clock started at one index.

## Cause

A recovery started 60 s ahead of the clock for each term, and a restore starts at the clock.

## Fix

A recovery's range now starts at the clock too: its index is 1,000 times its [term](wrong-3-recovery-reuses-term.md). The survivors' term shows where a lost recovery's range began.
The new range is at least a million indexes after that, and 60 million if the clock is evidently behind.

## Attempts and what remains

A wrong clock remains open, and no fix was built. Two restores of one file, on machines that share no state and read the same time, have equal inputs. Only a random start could separate them.
It would have to spread over years of indexes, so a later restore could start below an earlier one even with correct clocks, and old indexes would no longer be `log_compacted`.
A chain of about ten restores would also exhaust the 2^53 exact JSON numbers.

## Cost

A clock that is behind by about the time since the last recovery tolerates a million lost entries, where it tolerated 60 million.

## Tests

`RecoveryGenerationTest.repeatedRecoveriesIssueNoIndexAheadOfTheClock` failed before the fix. The tester's script needs a restore that starts below the recovered ids, so its set-up can no longer succeed.
`tools/reproductions/recovery/restore_after_recovery_passes_its_ids.py` replaces it: it shows the bug on e15b2a44, and passes now.
`RestorerTest.restoreUnderClockThatWasSetBackReissuesNoId` is expected to fail.
