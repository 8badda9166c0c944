# CRASH-10: a recovery's term overflowed the old start index

Found by an independent tester of the rolling upgrade (a model).

## How it showed

After an interrupted recovery by a new replica, every `recover` crashed the replica of e15b2a44 that led it.

## Cause

The new term is the clock in milliseconds, and the old build multiplies the difference of terms by 60 million.

## Fix

While a peer may have protocol 2, the term rises by 1,000 to 1,001,000; see [WRONG-3](wrong-3-recovery-reuses-term.md). The range starts at the clock.
If a recovery has begun since the last entry, it starts 60 million later for each term up to the last ordinary one, which the old build may have used.
A step of 1 was rejected by reasoning: it counts as an ordinary term, so a repeated recovery would keep fewer entries.

The first version's step was exactly 1,000, which reused terms (WRONG-3), and it counted that step as 1,000 ordinary terms, which put a repeated recovery 17 hours ahead of the clock (WRONG-4).

## Cost and what remains

If the old build leads a recovery after an interrupted one of the new build, its range starts up to two years ahead of the clock.

If all replicas are new before the version has risen, an interrupted recovery followed by a rollback still overflows. Installing the new build again ends that.
Taking the small step until the version had risen fixed it, but was undone. An independent tester of the fixes to recovery (a model) showed that a recovery from a copy that predates the upgrade
then had a lower term than a lost one, whose directory stopped the recovered cluster. The survivors look the same in both cases, and one needs a small term where the other needs the clock's.
The first needs a term below 1.2 × 10^8, or e15b2a44 passes index 2^53. The second needs one above 1.8 × 10^12, the lost recovery's. A missing mark does not tell them apart, because a reboot removes it.
So no choice of the term is a fix. Fencing by a new number beside the term could be one. It changes the heartbeat, the metadata and every test of a generation, and was not attempted.
Making e15b2a44 refuse a directory with such a term was rejected by reasoning: the promised rollback would then fail at every start, not only in a recovery.

## Tests

`MixedProtocolTest.recoveryTermDoesNotOverflowTheIndexOfProtocol2` passes. Its replicas run the new code and only report protocol 2.
`recoveryTermDoesNotOverflowTheIndexOfProtocol2BeforeTheVersionHasRisen` is expected to fail, and `recoveryFromDirectoriesOfProtocol2FencesAnEarlierOneOfProtocol3` covers the other case. `RecoveryPlannerTest` covers the ranges.
`tools/reproductions/upgrade/old_recovery_after_new_term.py` passed in one run beside e15b2a44.
