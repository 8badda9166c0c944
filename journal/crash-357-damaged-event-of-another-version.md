# CRASH-357: no peer stored the damaged event's version

## How it showed
Testers and a design review, all models, damaged one byte of a stored event.

1. The event had changed since the replica's snapshot, and the peers had saved theirs. Every read of it timed out at a replica that reported ready.
2. A write to the event reached the peers before the request for the old version. The replica stopped, and its next start discarded the snapshot and the log, so it could not vote until it had rejoined.

## Cause
A repair names the version in the replica's own snapshot. A peer that lacks it saves its present version, but the requester did not.
Once a write waits for the event, the peers have only later versions, and the only way to a later state was the restart.

## Fix
1. After a round in which no peer had the version, the replica saves a snapshot, and so asks for the present version.
2. If an entry waits until the disk counts as stalled, and a peer is ahead, the replica installs that peer's snapshot while it runs. It keeps its log and its votes.
   The queued work continues on the new state, without the entries that the snapshot covers, and the feed fetches their records from peers.

The request is a fetch of the log from index 0, which every release answers with an offer, so no message changed. A peer whose snapshot is too early saves another.
That is needed if the waiting command only reads the event, as a resent hold or an order in its group does. The first test used a rejected order, and its planted bug survived, because that counts as a change. `RejectSnapshot`, the deliberate stop, is gone.

| Option | Why not |
|---|---|
| Save the snapshot as soon as the damage is found | The peers usually have the old version. The switch would invalidate a repair in flight, and cost 500 ms in which a write can arrive |
| Ask for the present version only | It fails in the usual case of a waiting write: the peers store the old version, and have the next in memory |
| Fetch the damaged page by its checksum | A new message, and the write may have changed that page, so the install would still be needed |
| Accept only a snapshot after all queued entries | An idle peer's snapshot can end among them |

The cost of case 2 is a whole transfer for one bit, as before. The replica serves no reads meanwhile.

## Tests
`PagedStateTest`: `damagedEventThatHasChangedIsRepairedWithoutANewEntry`, `peersSnapshotReplacesTheStateIfThePeersHaveOnlyALaterVersion`,
`queuedEntriesAfterTheReplacingSnapshotAreApplied` and `peerSavesASnapshotForAReplicaThatADuplicateBlocks`. The second replaces the tests that asserted the stop.
