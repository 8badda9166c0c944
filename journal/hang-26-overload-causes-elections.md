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

## Retries that sustained a backlog (fixed)
Without its elections, the burst of [HANG-38](hang-38-overload-causes-elections.md) still stopped all writes for the whole 60 s of its script. Each retry became another entry, behind a queue of over 5 s.
Credits count requests, and 200 never reach their minimum. After a timeout, a gateway now also limits the bytes of its pending writes (`WriteByteLimit`).
Writes of over 1 KiB can therefore get `overloaded` after any timeout, until answers have raised the limit.

| Attempt | Result |
|---|---|
| A limit on the leader's uncommitted bytes | It admitted resends that had nearly timed out, and gaps of 14 s went on |
| Doubling the limit after answers within 2 s | The limit overshot, and caused another gap of 8.9 s |

`BacklogAttributionTest.retriesDoNotSustainTheBacklogOfABurst` shows it, and the planted bug is `retries-sustain-backlog`.
The first copy of the burst is still appended whole, and delays other writes for 16 s: `otherWritesDoNotWaitTenSecondsForTheBytesOfABurst` is expected to fail.
