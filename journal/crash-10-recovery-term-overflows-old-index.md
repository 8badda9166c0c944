# CRASH-10: a recovery's term overflowed the old start index

Found by an independent tester of the rolling upgrade (a model).

## How it showed

After an interrupted recovery by a new replica, every `recover` crashed the replica of e15b2a44 that led it.

## Cause

The new term is the clock in milliseconds, and the old build multiplies the difference of terms by 60 million.

## Fix

While a peer may have protocol 2, the term rises by 1,000. The range starts at the clock, plus 60 million for each term in which a lost recovery may have run.
A step of 1 was rejected by reasoning: it counts as an ordinary term, so a repeated recovery would keep fewer entries.

## Cost and what remains

In a mixed cluster, a recovery that no survivor remembers can have its term reused (WRONG-3): `MixedProtocolTest.recoveryThatNoSurvivorRemembersHasAnotherTerm` is expected to fail.
After an interrupted recovery there, the range starts about 17 hours ahead of the clock, so a restore of an earlier backup in that time starts below it (WRONG-4).
If all replicas are new before the version has risen, an interrupted recovery followed by a rollback still overflows. The last two follow from the code and have no test.

## Tests

`MixedProtocolTest.recoveryTermDoesNotOverflowTheIndexOfProtocol2` passes. It was written with the fix, and not run without it. Its replicas run the new code and only report protocol 2.
`tools/reproductions/upgrade/old_recovery_after_new_term.py` passed in one run beside e15b2a44.
