# HANG-21: writes wait for replicas that are far behind (partly fixed)

## Found by
A documented limit, shown by an independent tester of histories (a model).

## Symptom
At `w` = 7, with two replicas 14 MB behind on 10 Mbit/s, no write succeeded for 17 s.

## Cause
The bytes take 11.5 s. The rest was avoidable: the follower kept fetching what the leader had begun to send, and the leader stepped down meanwhile, which cost a split vote.

## Fix
A catch-up ends when the leader's entries continue the log. A leader waits for a transfer, also to a restarted replica that is not verified yet.
A restarted voter asks an excluded peer for its entries at once, and again as soon as its own log has advanced; seed 699 of the campaign showed those two waits.

## Attempts
Ending the catch-up once appends raised the commit index did nothing, as the fetch stayed just ahead of them.

## Still open
Writes wait for the missing bytes: 12.6 s for the case above, in the simulator. A lower `w` needs a commit at the old one first.
A restarted voter also waits for a round trip to the only holder of entries that it may have lost, however long that is.
Letting an established leader's report bind only up to its commit index might remove that; it was not built.

## Cost
None known.

## Test
`CatchUpProgressTest.writesWaitOnlyForTheBytesThatTheirQuorumLacks`. Expected to fail: `CatchUpProgressTest.writesResumeWithinTenSecondsAlthoughTheirQuorumIsFarBehind`
and `LeaderReplacementTest.restartedVoterDoesNotWaitTenSecondsForADistantHolder`.

## Rerun
Not run. The script's bytes alone take over 10 s.
