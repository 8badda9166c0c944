# WRONG-3: a recovery reused a term

Found by the simulator's campaign, and shown on real processes by an independent tester of the operator's tools (a model).

## How it showed

Two recoveries both had term 2. A directory of the first was admitted after the second, and its lost sale entered every feed.

## Cause

A generation is named by its term, and a recovery took the survivors' term plus one. A disk that had voted in a failed recovery escaped the fence in the same way.

## Fix

A recovery's term is the wall clock in milliseconds, and at least 1,000 above the survivors' term. The request succeeds only once `f + 1` feeds have the recovery entry.

## Attempts and what remains

A random generation id was rejected by reasoning: it needs new messages, and gives no order, so neither side would know which one to stop.
If every survivor is a copy from before an earlier recovery, only the clock orders the two; see [WRONG-4](wrong-4-restore-reissues-ids.md).

Beside protocol 2 the step must be small ([CRASH-10](crash-10-recovery-term-overflows-old-index.md)). It was exactly 1,000, so two recoveries from one copy had the same term again.
The term is now congruent to the range's start in seconds, modulo a million. The time since the last entry was rejected as the step: it does not order recoveries from different copies.

That step lets e15b2a44 move the log up to two years ahead of the clock. An independent tester of the fixes to recovery (a model) showed that two later recoveries from one copy
then had the same term and ids, because the plan ignored a clock that was behind the log. It now adds to the clock the lead of the last index over its entry's wall time, up to ten years.
That caused [WRONG-42](wrong-42-slow-leader-clock-moves-recovery.md), so the lead now counts only while the clock is behind the log. That entry describes the case that this leaves open.

Two other cases remain, both only beside a replica of e15b2a44. Neither can be removed. e15b2a44 chooses its own terms when it leads a recovery.
And a bounded step cannot rise with the clock for ever: every 11.6 days it wraps. Two recoveries across that instant have different terms, but in the wrong order, so a directory of the first
is not fenced, and stops the others instead. `MixedProtocolTest.recoveryAfterTheEndOfThePeriodHasALaterTerm` is expected to fail.

Two ways around the wrap were rejected by reasoning. New replicas could order generations by their start index, but e15b2a44 obeys the higher term, and this case always has such a replica.
A longer period only makes the wrap rarer: e15b2a44 turns each term into 60 million indexes, so a period of 3.8 years would let one of its recoveries exhaust the 2^53 exact JSON numbers.

The winner's [marks](wrong-4-restore-reissues-ids.md) now order two recoveries across the wrap, and while the clock passes a log that was ahead of it. The wrap's test then passed, so it now also reboots the survivor.
So do two passing tests that are meant to check the clock alone. Without a mark, the plan is a function of one disk and the clock, and no such function serves:

- **The wrap.** It would have to rise by a term every few seconds, to order any two recoveries. e15b2a44 turns each term into 60 million indexes, at least ten times the clock's rate, so its range would run ahead of every later restore without bound.
- **A log ahead of the clock.** A disk ends at index I, with a wall time an hour before I. In run A, e15b2a44 moved it there, and k lost recoveries ran before the clock reached I. Each starts a million after the last, so a recovery just after that instant must start above I + k million.
  In run B, the last leader's clock was an hour behind, and no recovery was lost. The same recovery must start at the clock, or a restore a few seconds later starts below it. The disk and the clock are equal.

Refusing every recovery beside a replica of e15b2a44 would remove the wrap, and that release's lead. It was not built: the operator would have to finish the upgrade during the outage, or return to the release that reuses every term.

## Cost

Terms after a recovery have 13 digits. No format changed. `recover --confirm` also waits for a feed transfer.

## Tests

All four tests of `RecoveryGenerationTest` failed before the fix. `k5_recovery_reuses_term.py` passes.
`MixedProtocolTest.recoveryThatNoSurvivorRemembersHasAnotherTerm` failed before the second fix. `RecoveryPlannerTest.rangeOfALogThatIsAheadOfTheClockAdvancesWithTheClock` covers the lead.
