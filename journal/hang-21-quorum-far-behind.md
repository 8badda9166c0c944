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
No timeout or health rule can help. At `w` = 7 a read needs 3 replicas, which can be the two absent ones and a lagging one, so a commit on the other five would allow a stale read.
The lagging replicas would have to store a larger read quorum ahead of their logs. That is a new durable state and a new rule of quorum changes, and was not attempted.
A restarted voter also waits for a round trip to the only holder of entries that it may have lost, however long that is.
Letting an established leader's report bind only up to its commit index might remove that; it was not built.

## Cost
None known.

## Test
`CatchUpProgressTest.writesWaitOnlyForTheBytesThatTheirQuorumLacks`. `LeaderReplacementTest.restartedVoterDoesNotWaitTenSecondsForADistantHolder` now passes too.
`CatchUpProgressTest.writesResumeWithinTenSecondsAlthoughTheirQuorumIsFarBehind` is expected to fail.

## Rerun
Not run. The script's bytes alone take over 10 s.

## Is it impossible?
No such argument holds, so the row stays open. If a replica acknowledges only prefixes of the log, the bound follows from arithmetic: 14.4 MB take 11.5 s at 10 Mbit/s, whatever the transfer does.
With `w` = 3 the same happens if two of three holders fail while the other six are far behind on slow links. But no promise requires prefixes.
A lagging replica could fsync a new entry after a gap, as the entries in the gap already have their copies. Elections would then have to merge the logs of all voters, and reads to count such entries.
That is another consensus protocol. The smaller change above, a read quorum that is stored ahead of the log, ends only the case of a large `w`.

## An attempt: a fresh snapshot instead of the log
A follower that commits need, and that lacked over 4 MB, got a snapshot that its source took on demand. The table has the longest gap in the test's scenario, in simulated seconds.

| State | As it is | With the change |
|---|---|---|
| A few kB, as in the test, whose records change no state | 13.0 | 4.8 |
| 15 MB | Not run; the log is the same | 20.2 |

So it would pass the test, and not end the bug: a real inventory is far larger than the missing log, and the smaller of the two is still bytes on a slow link. A catch-up already takes an existing snapshot that is much smaller than the log.
The change was removed. The read quorum that is stored ahead of the log remains the only known fix for a large `w`, and is still not built.
