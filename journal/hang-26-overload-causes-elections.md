# HANG-26: elections and failed requests under overload (open)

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

## Later rerun
With all processes on 4 cores, `history/known_bugs.py K17` showed the bug in one run: 543,632 of 800,563 outcomes were unknown, and the leader changed 4 times. Elections and handoffs were not told apart.
The host achieved 12,800 of 40,000 operations a second. `K16` failed in its set-up, as its rate exceeds that capacity. Both histories were linearizable, with no lost write.

## Expected failure
`CpuStarvationTest.longStallsOfAllReplicasDoNotStopWrites` stalls each replica for about 2 s after each 0.5 s. The leader counts its own stall as its followers' silence and steps down.
No election follows, as no replica has replies of 6 peers within 500 ms. With stalls of up to 1.5 s, no request fails.
