# HANG-376: a restarted voter waits for a slow holder (open)

These were HANG-35, 49 and 87. A reviewer (a model) found that they had been reworded as a limit, and that their tests ran for 12 to 16 s before they started the 10 s. A tester measured 21 s on real processes, for 4 MB at 2 Mbit/s.

No disk is harmed in these runs, so they break the brief. Each has a twin with a rollback in which every running replica has the same inputs, and in which a vote loses a sale: [the arguments](last-outage-rows.md).
Both proposed timeouts widen LOSS-12, so neither was taken. [HANG-361's fix](hang-361-holder-behind-a-black-hole.md) makes the wait finite if the holder's heartbeats arrive. No attempt was made to shorten it further.

The next step would be to fetch only what can have committed with this voter's acknowledgement. The append window bounds that only loosely, as a leader keeps a second of its rate uncommitted.

| Case | Expected failure at 10 s |
|---|---|
| 4 MB at 2 Mbit/s | `SlowHolderTest.restartedVoterDoesNotWaitForTheTailOfASlowFollower` |
| A round trip of 12 s | `SlowHolderTest.restartedVoterDoesNotWaitForAVeryDistantFollower` |
| The live leader and its follower are delayed by 6 s each way | `DelayedHolderTest.restartedVoterDoesNotWaitForTheDelayedHolders` |
| 60 KB in fragments over 160 ms | `BlackHoleTest.restartedVoterDoesNotWaitForALargeEntryOfADistantHolder` |
| Parts of a peer's upload arrive, and none of its heartbeats | `SlowHolderTest.restartedVoterDoesNotWaitForTheUploadOfAGatewayWithoutHeartbeats` |

The last lasts as long as the upload starves the control lane. A shared queue is finite, but that script's is not.
