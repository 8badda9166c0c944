# CRASH-10: a recovery's term overflowed the old start index

Found by an independent tester of the rolling upgrade (a model).

## How it showed

After an interrupted recovery by a new replica, every `recover` crashed the replica of e15b2a44 that led it.

## Cause

The new term is the clock in milliseconds, and the old build multiplies the difference of terms by 60 million.

## Fix

Until the cluster version has risen, the term rises by 1,000 to 1,001,000; see [WRONG-3](wrong-3-recovery-reuses-term.md). The range starts at the clock.
If a recovery has begun since the last entry, it starts 60 million later for each term up to the last ordinary one, which the old build may have used.
A step of 1 was rejected by reasoning: it counts as an ordinary term, so a repeated recovery would keep fewer entries.

The first version asked whether a peer has protocol 2. It still overflowed if all replicas were new before the version had risen, and the old build was then installed again.
Its step was exactly 1,000, which reused terms (WRONG-3), and it counted that step as 1,000 ordinary terms, which put a repeated recovery 17 hours ahead of the clock (WRONG-4).

## Cost

If the old build leads a recovery after an interrupted one of the new build, its range starts up to two years ahead of the clock.
A recovery from directories that predate protocol 3 has a lower term than a lost one with protocol 3, so it does not fence that one's directories.

## Tests

`MixedProtocolTest.recoveryTermDoesNotOverflowTheIndexOfProtocol2` passes. Its replicas run the new code and only report protocol 2.
`recoveryTermDoesNotOverflowTheIndexOfProtocol2BeforeTheVersionHasRisen` covers the rollback; the planted bug `clock-term-beside-protocol-2` is the first version. `RecoveryPlannerTest` covers the ranges.
`tools/reproductions/upgrade/old_recovery_after_new_term.py` passed in one run beside e15b2a44.
