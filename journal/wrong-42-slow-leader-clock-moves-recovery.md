# WRONG-42: a lost leader's slow wall clock moved the next recovery into the future

Found by an independent tester of the backup and recovery fixes (a model). It is a regression of a fix of [WRONG-3](wrong-3-recovery-reuses-term.md).

## How it showed

In a recovered cluster, the leader's wall clock was an hour behind for its last write. The next recovery, with correct clocks, took a term and a range 3,588 s ahead.
A later restore started below that range, so a checkout kept the charge of a lost order. A later recovery from an older copy had a lower term, so an obsolete directory stopped its replicas.

## Cause

The plan added to the clock the lead of the last index over its entry's wall time. That lead was meant for a log that e15b2a44 had moved ahead, but the wall time is one leader's unchecked clock.

## Fix

The lead counts only if the index is also more than 5 s ahead of the clock of the replica that takes the command. The operator checks that clock.

Taking the lead from the entry that started the range was rejected by reading the code: a snapshot of e15b2a44 does not keep that entry's wall time.

## Cost and what remains

If e15b2a44 has moved the log ahead, the lead now ends when the clock reaches the last index. Take two recoveries from one copy, one before that instant and one after it.
The second has the lower term if it follows the first by less than the lead, and then does not fence a directory of the first. Before this fix they were in order.
The survivor's last index and wall time are the same as after a slow leader's clock, and the two cases need different terms. A wrong clock was judged the likelier one, as it needs no earlier release.

## Tests

`RecoveryPlannerTest.slowWallClockOfTheLastLeaderDoesNotMoveTheRangeAheadOfTheClock` failed before the fix. `rangeAdvancesWhileTheClockPassesALogThatWasAheadOfIt` is expected to fail.
The script is `slow_leader_clock_moves_recovery_ahead.py`, with and without `--fence`.
