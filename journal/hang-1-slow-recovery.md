# HANG-1: a recovery with a large state never completed

Found by an independent tester of the operator's tools (a model), and by an independent tester of the data path (a model).

## How it showed

With 110 MB at 1 Gbit/s, or 442 MB on loopback, each `recover --confirm` ended without a leader.

## Cause

The winner stepped down after 2 or 3 s without a commit, while its followers installed its snapshot. No ordinary election was possible afterwards.

## Fix

`RejoinWait` suspends that leader's timeouts until it can commit writes, while no ordinary election is possible and its first entry can still give it `w` voters.
The diagnosis says `starting` meanwhile.

## Attempts and what remains

Counting transferred bytes as progress was rejected by reasoning: an install sends none. A repeated recovery still saves a new snapshot.

## Cost

A transfer that never ends keeps that leader, and `recover` is refused until it restarts. The command can still reach its own timeout while the recovery continues.

## Tests

`SlowRecoveryTest.oneConfirmationSufficesHoweverLongTheTransfersTake` failed before the fix. `recover_never_completes.py` and `recovery_with_large_snapshot.py` pass at the first confirmation.
