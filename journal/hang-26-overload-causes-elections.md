# HANG-26: elections and failed requests under overload (not reproduced)

## Found by
Earlier benchmarks. An independent tester of histories (a model) could not repeat it.

## Symptom
Overload caused elections, and planned changes near the capacity failed requests.

## Attempts
In the simulator, all nine replicas stalled for 160 to 400 ms after each 20 to 28 ms of running. In 20 s there was no election and no failed request.
The simulator charges no CPU time for work, so that is weak evidence. No run on real processes was made, and nothing was changed for this bug.
[One cause](hang-12-credits-after-disk-spike.md) of an overload that outlasts its load is fixed.

## Test
`LeaderReplacementTest.stallsOfAllReplicasCauseNoElection` passes, as it did before this round.
