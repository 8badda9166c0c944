# HANG-376: a restarted voter waits for a slow holder (open)

These were HANG-35, 49 and 87. A reviewer (a model) found that they had been reworded as a limit, and that their tests ran for 12 to 16 s before they started the 10 s. A tester measured 21 s on real processes, for 4 MB at 2 Mbit/s.

No disk is harmed in these runs, so they break the brief. Each has a twin with a rollback in which every running replica has the same inputs, and in which a vote loses a sale: [the arguments](last-outage-rows.md).
Both proposed timeouts widen LOSS-12, so neither was taken. [HANG-361's fix](hang-361-holder-behind-a-black-hole.md) makes the wait finite if the holder's heartbeats arrive.

The next step would be to fetch only what can have committed with this voter's acknowledgement. The append window bounds that only loosely, as a leader keeps a second of its rate uncommitted.

| Case | Expected failure at 10 s |
|---|---|
| 4 MB at 2 Mbit/s | `SlowHolderTest.restartedVoterDoesNotWaitForTheTailOfASlowFollower` |
| A round trip of 12 s | `SlowHolderTest.restartedVoterDoesNotWaitForAVeryDistantFollower` |
| The live leader and its follower are delayed by 6 s each way | `DelayedHolderTest.restartedVoterDoesNotWaitForTheDelayedHolders` |
| 60 KB in fragments over 160 ms | `BlackHoleTest.restartedVoterDoesNotWaitForALargeEntryOfADistantHolder` |
| Parts of a peer's upload arrive, and none of its heartbeats | `SlowHolderTest.restartedVoterDoesNotWaitForTheUploadOfAGatewayWithoutHeartbeats` |

The last lasts as long as the upload starves the control lane. A shared queue is finite, but that script's is not.

## An attempt: several fragments in flight

| Fragments for each request | Longest gap with the entry of 60 KB, simulated |
|---|---|
| 1, as it is | 18.2 s |
| 2 | 15.2 s |
| 4 | 7.6 s |
| 8 | 5.8 s |

Four would meet the 10 s, but only because the simulator drops messages and not packets. TCP joins the writes that wait for its window, even if they are paced: on a loopback socket with `TCP_NODELAY` and a full receive window, 16 writes of 800 bytes, 20 ms apart, left in 13 segments.
One joined segment would stall the control lane for good. The holder would seem to have failed, the wait would end, and the sale of `BlackHoleTest.saleSurvivesIfOnlyFragmentsLeaveItsHolder` would be lost. The change was removed.
Fragments would need a connection of their own that can be replaced, or the other voters would each have to fetch a part. Neither was built.

## Fetching only what can have committed

That shortens none of the other four cases. A commit needs only this voter's acknowledgement within the witnesses' second, and each test's entries reach their holder within that second.
In each twin the voter receives them after its last heartbeat, the leader commits all of them, and the voter's volume returns to that heartbeat. So the last entry can be an acknowledged sale, and its only live copy is behind the slow link.
The twins' tests are in [the arguments](restarted-and-rolled-back-voters.md) and [their sequel](last-outage-rows.md). No rule can end these four waits and keep those sales.
