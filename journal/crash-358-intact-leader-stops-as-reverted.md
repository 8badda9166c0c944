# CRASH-358: an intact leader stopped as reverted

A reviewer (a model) took both causes from the journal's remainders of [WRONG-27](wrong-27-reverted-leader-after-rolling-restart.md) and [HANG-110](hang-110-snapshot-without-digest.md). A tester showed the first on five real processes.

## A predecessor's fork

A leader hands off, is reverted with its memory, appends other entries, and steps down. Its heartbeat then has a longer log of the successor's term, as that of a follower has whose entries the successor has lost.
The exception covered only a sender that still claimed to lead.

| Option | Verdict |
|---|---|
| Ignore such heartbeats until a check has compared the entries | A leader that really was reverted could commit meanwhile, where it stops today |
| Trust a connection that has lasted since the takeover | A snapshot from before the takeover gives such a connection too |
| **Chosen:** the sender says that it wrote its last entry itself | The entries are then not the successor's. The commit index already tells a predecessor from a successor |

A replica without a leader reports that by naming itself as its heartbeat's suspect, so the format is unchanged, and 0.1.0 at most counts it as one more suspicion.
It does so only if it has committed its leadership's first entry, also after a restart. Otherwise it could be the successor, and the receiver the reverted one.
So a snapshot from the one round trip before a leader's first commit can still stop its successor, which then rejoins after a restart.

**Test:** `RevertedMachineTest.forkOfALeaderThatHasSteppedDownDoesNotStopItsSuccessor`, with and without a restart of the reverted machine.

## A snapshot without a digest

A former leader has entries that it does not know as committed, and a peer has only a snapshot of a release before 0.1.0 at one of them. Nothing can show that the entries are no fork, so the leader flagged its disk, discarded them and stopped.

The stop exists because handoffs, grants and acknowledgements name a boot id. Such a snapshot is from before the upgrade, so the entries are an earlier start's, and a start that has neither led nor followed has promised nothing about them.
It now flags its disk and discards them as before, but keeps running, and rejoins.

The intact disk is still flagged. Avoiding that needs a comparison with the peer's feed before the replica may vote, which was not built. A start that has already followed a leader without receiving an entry of it still stops, since that leader has counted its log.

**Test:** `MissingDigestTest.intactLeaderRejoinsWithoutARestartBesideASnapshotOfAnEarlierRelease`. It erases the digests in transit; no real directory of an earlier release was run.

`MissingDigestTest.intactDiskIsNotFlaggedBesideASnapshotOfAnEarlierRelease` is expected to fail. The two stops that remain have no test.

## The narrow cases

**Another peer can confirm the entry.** A committed entry has a third holder, and usually eight. Their checks have its digest, and a fork is a suffix, so a match at or after the snapshot's index rules one out. The leader now remembers the last such match.
If the snapshot's check comes first, a learner waits 1 s for a match. Meanwhile it is not promoted, and handles only heartbeats and checks, so nobody fetches or counts its entries. A voter does not wait, because the checks of six or seven peers preceded its promotion.

| Option | Verdict |
|---|---|
| Only remember matches | Depends on which peer answers first. `intactDiskIsNotFlaggedIfTheConfirmationFollowsTheSnapshotsCheck` has the other order |
| Treat the snapshot's holder as absent | After 4 s six other peers verify the disk, and a fork could be elected that is discarded today. Rejected by reasoning |
| Wait without a timeout | The entries can be neither served nor refused for long: a restarted voter waits for them. Rejected by reasoning |
| **Remember matches, and wait 1 s for one** | Chosen |

A peer that matches may have fetched the fork from this replica. Flagging this replica would not take the fork from that peer, which can be elected with it.

**A revert to before the first commit.** A former leader named itself only once its own first entry was committed. What its successor needs is less: that its commit index has passed the first entry of each *earlier* leader of the term. That holds from the takeover on.

**Cost.** A former leader with a real fork beside such a snapshot is flagged 1 s later.

**What remains.** With no other running holder, the leader's inputs equal those of `RevertedMachineTest.restartedLeaderSellsNoSeatTwiceIfItsPeersHaveSnapshotsWithoutADigest`, where the flag is needed. If the peer installed its snapshot, no byte of the entry is left, and no fix is possible. If it saved the snapshot itself, its feed could tell; that was not built.
A predecessor that restarts without the commits of two takeovers in one term still does not name itself. That has no test.

**Tests.** `intactDiskIsNotFlaggedBesideASnapshotOfAnEarlierRelease` was the expected failure. `intactFollowerKeepsRunningBesideASnapshotOfAnEarlierRelease` and `RevertedMachineTest.forkFromBeforeALeadersFirstCommitDoesNotStopItsSuccessor` show the two stops, and failed before.
`intactLeaderRejoinsWithoutARestartBesideASnapshotOfAnEarlierRelease` asserted the flag in the run that now has none, so it erases every peer's digests. `intactDiskIsNotFlaggedIfNoPeerCanConfirmItsLastEntry` is expected to fail.

## The last two stops

Both were scripted first, and both were real.

**A start that has followed a leader.** The stop protects acknowledgements of the entries that the flag discards, but any message of a leader counted as one. A former leader rejects every append after its commit index until the leader has sent those entries again, so usually it has acknowledged none.
It now keeps running unless it has led, or has accepted an append beyond its commit index. A leader that sends such an append has the entries in its log, and its check confirms them.

**A predecessor that restarts without its commits.** The commit index was stored once a second. A takeover now stores it, in the metadata write that it already needs for `hasOwnTail`.

| Option | Verdict |
|---|---|
| At a start, commit the log through the predecessor's first entry | Rejected by reading: nothing on the disk proves that this entry was committed at the takeover |
| Name itself without a commit index that shows it | The sender could be the successor, and a reverted receiver would continue |
| **Store the commit index at the takeover** | Chosen. It costs no write, and changes no format |

Only the durable part of the commit index is stored. So by reading, the stop remains possible if a reverted leader's disk had not even synced its predecessor's first entry at the takeover, or it did not know that entry as committed.

**Tests.** `MissingDigestTest.intactFollowerRejoinsWithoutARestartIfNoPeerCanConfirmItsLastEntry` and `RevertedMachineTest.forkOfALeaderThatRestartsJustAfterTwoHandoffsDoesNotStopItsSuccessor` failed before. The flag of an intact disk remains.
