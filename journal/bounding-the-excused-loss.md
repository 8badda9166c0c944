# The simulator excuses only LOSS-12's second

**Problem.** `RollbackAudit` proved who held a lost write, but not its age. A broken [commit window](rollback-witnesses.md) would have been reported as outside the fault model. A reviewer (a model) found that.

**Rule.** Each missed entry must have committed at most 1 s before the last commit of the same term. The second is measured by the slowest permitted clock, so it is 1.11 s of true time, and the longest round trip's excess over 250 ms is added.
The audit has its own constants, so that a changed window in `core` does not change the check.

| Option | Why not |
|---|---|
| The age at the time of the loss | The holders can fail "however much later" |
| One span for all lost entries | Each leader has its own window, and a successor need not know of its predecessor's commits |

**Evidence.** `RollbackAuditTest.excusesOnlyTheLastSecondOfCommits`. The scripted losses of `BlockLevelRollbackTest` and `RollbackExcuseTest` are judged as before.
Of 3,000 seeds of `--profile rollbacks` from 465000000, none failed. But none had a loss to excuse either, although 385 had an undetected old disk, so that campaign says nothing about the bound.
