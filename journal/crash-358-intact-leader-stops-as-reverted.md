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
