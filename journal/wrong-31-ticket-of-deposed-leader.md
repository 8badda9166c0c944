# WRONG-31: a deposed leader's ticket is superseded

**Found by.** An independent tester of the core (a model).

**Symptom.** A leader was isolated, and its successor acknowledged a pin. A second pin, sent afterwards to the former leader, was `superseded` by the first.

**Cause.** A leader issued tickets without contacting a peer, so it did so for up to 2 s after its term had ended. A ticket of an earlier term precedes every ticket of a later one.

**Fix.** The leader confirms its term with a round of read probes that starts after the request's arrival. e15b2a44 answers these probes too. A recovery's ticket does not come from a leader, and still needs no quorum.

Comparing only the times was rejected: after a restart of all under clocks that were set back, an old ticket would undo newer changes. WRONG-7 has the case in which term and time still disagree.

**Cost.** A ticket takes one round trip to the leader's two nearest peers: 33 ms in Tokyo. `prepare` now needs those peers.

**Tests.** `ChangeOrderTest.changeAtDeposedLeaderIsNotSupersededByAcknowledgedOne` and `ticketIsIssuedAlthoughItsFirstProbesAreLost` failed without the fix. The planted bug is `ticket-in-unconfirmed-term`.

## Tests that the new round trip exposed

Every scenario's set-up moves the leader, so all schedules shifted, and six tests failed. The first two below and `RevertedMachineTest` also fail on other seeds without this change.

| Test | Cause | Change |
|---|---|---|
| `SuspicionTest.followersThatHaveStalledTolerateLongerStallOfLeader` | A pause of 1.5 s during a write counted as a stalled disk | A stall also needs 300 ms of the capped clock |
| `FailoverTest.distantWriteCommitsWithFirstEntryOfWinner` | A replica that voted over 500 ms into a term did not send its writes to the candidate | The 500 ms count from the vote |
| `CatchUpProgressTest.writesWaitOnlyForTheBytesThatTheirQuorumLacks` | A link probe sent 2 MiB to a follower that commits waited for, as its backlog was not yet 2 s old | 500 ms suffice to leave it out |
| `HandoffTest.targetAnswersItsWriteWhenThePredecessorCommitsIt` | The move started 33 ms after its intended instant | The test prepares the ticket first |
| `ReplayTest.leaderThatStillReplaysHandsOffToPeerThatHasFinished` | After a slow election only 866 entries remained, not 4,096 | The test asserts the handoff's reason, and an unfinished replay. Hanging the read queue had no effect, and hanging the feed prevented the election |
| `RevertedMachineTest.leaderThatWritesBeforeItsFirstHeartbeatSellsNoSeatTwice` | The monitor counted a forked log as intact once it had its former length, and reported the correct detection as a false one | A reverted machine may be flagged until it has rejoined |
