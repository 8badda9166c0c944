# OTHER-7: a replica was ready after a partition although it was far behind

## Found by
An independent tester of storage (a model).

## Symptom
`/readyz` and `restart_safe` were true for 0.5 s.

## Cause
The lag kept its value through the partition, and a new sample had 500 ms.

## Fix
After any loss of contact, a replica that has missed commits lags at once.

## Attempts
At first heartbeats alone could end the lag. A leader was then ready before its first commit, and issued a client id that was already expired. `InterruptedRecoveryTest` caught that.

## Cost
A replica may proxy for a moment after a short silence.

## Test
`CatchUpProgressTest.replicaIsNotReadyAfterAPartitionUntilItHasCaughtUp`.

## Rerun
The script passes.
