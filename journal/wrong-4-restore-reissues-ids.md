# WRONG-4: a restore reissued ids

Found by an independent tester of the operator's tools (a model). A tester of the box office (a model) found the case of the frozen clock.

## How it showed

A restore within a minute of a recovery issued 91 of 100 order ids again, with a correct clock. Two restores under a frozen clock started at one index.

## Cause

A recovery started 60 s ahead of the clock for each term, and a restore starts at the clock.

## Fix

A recovery's range now starts at the clock too: its index is 1,000 times its [term](wrong-3-recovery-reuses-term.md). The survivors' term shows where a lost recovery's range began.
The new range is at least a million indexes after that, and 60 million if the clock is evidently behind.

Beside protocol 2, a recovery after an interrupted one started 17 hours ahead of the clock, and any failed election added a minute. Its term now shows where the lost range began,
and the minutes are added only if e15b2a44 may have led a lost recovery. Then they cannot be avoided, because that release's own range is as far ahead.

For a clock that is behind, the marks in the runtime directory are further evidence: they hold the last index of each log that has run at a data path.
A restore into that path, and a recovery that its replica leads, start at least a million after the highest. A retired mark now keeps its position for this.
Only marks of the same path count, so an unrelated cluster's clock displaces nothing.

The other replicas' marks count in a recovery too, without a new message. A voter whose marks have reached the requested range enters a term after them instead of voting.
The election fails, and its repetition starts after that term. Beside protocol 2 a term does not show its range, so only the winner's marks count.

## Attempts and what remains

Without such a mark, after a reboot, on another machine or at another path, a wrong clock remains open. The peers' wall clocks were rejected by reasoning: a restore has no peers,
and in a recovery one fast clock would cause [WRONG-42](wrong-42-slow-leader-clock-moves-recovery.md) again.

No fix is possible once no machine has a mark. Two restores of one file, on machines that share no state and read the same time, have equal inputs. Only a random start could separate them.
It would have to spread over years of indexes, so a later restore could start below an earlier one even with correct clocks, and old indexes would no longer be `log_compacted`.
In general: with correct clocks, a restore must start above every index of one that ran a few seconds earlier, whatever either chose at random or derived from its `cluster_id`.
So all choices for one clock reading lie within a few million indexes, and two logs that start there overlap as soon as one has that many entries.
A chain of about ten restores with random starts would also exhaust the 2^53 exact JSON numbers.
Ids that include the `cluster_id` would separate two restores, but not two recoveries. They would also break the programs that take a log index from an order id, as the example checkouts do.

## Cost

A clock that is behind by about the time since the last recovery tolerates a million lost entries, where it tolerated 60 million.
After a restore or recovery under a clock in the future, later ones at that path start ahead of the clock too, until a reboot. Each start reads all marks.
Such a mark on any replica's machine moves a recovery, and costs it one more election: 1.7 s in one run.

## Tests

`RecoveryGenerationTest.repeatedRecoveriesIssueNoIndexAheadOfTheClock` failed before the fix. The tester's script needs a restore that starts below the recovered ids, so its set-up can no longer succeed.
`tools/reproductions/recovery/restore_after_recovery_passes_its_ids.py` replaces it: it shows the bug on e15b2a44, and passes now.
`MixedProtocolTest.repeatedRecoveryIssuesNoIndexAheadOfTheClock` and `RecoveryPlannerTest` cover protocol 2.
`RestorerTest.restoreStartsAfterTheLogThatItReplacesAlthoughTheClockIsBehind`, `RecoveryGenerationTest.markOrdersTwoRecoveriesAlthoughTheClockWasSetBack` and `upgrade/slow_clock_reissues_ids.py` cover the marks.
`peersMarkOrdersTwoRecoveriesAlthoughTheWinnerRebooted` failed before the peers' marks counted. Its planted bug is `recovery-ignores-peers-marks`, and the script passes with `--winner-reboot`.
`RestorerTest.restoreUnderClockThatWasSetBackReissuesNoId` is expected to fail.

## The marks of the systemd unit

An independent tester of the recovery and settings fixes (a model) found that `sunlog restore` from a shell read `/dev/shm`, while the unit keeps the marks in `/run/sunlog`. The new log started below the lost ids.
Without `SUNLOG_RUNTIME_DIRECTORY`, the restore now reads both, and uses the one with the higher mark for the data path. The offline inspection of a data directory had the same mistake, and does the same. Another directory must be named in the variable.
`ExternalMarkTest.offlineCommandSelectsTheRuntimeDirectoryThatHasTheMark` covers the selection. `restore_misses_marks_of_unit.py` passes; it now uses the unit's real path, in a mount namespace, instead of a temporary one.
