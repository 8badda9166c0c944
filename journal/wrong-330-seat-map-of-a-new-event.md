# WRONG-330: the seat map shows sold seats as free, and no true age

Found by an independent tester in Chromium (a model).

**Symptom.** After an event was deleted and created with other sections and as many seats, the page drew the new states on the old sections under "Live". In an outage it showed a raw error, or an age that stopped.

**Cause.** The page read the sections only if a snapshot's length changed. It made stale reads only before its first stream, and the age was a fixed text.
A replica read the event again after a deletion, and ended its streams only if that read preceded the new creation.

**Fix.** The page reads the sections with every snapshot. A timer derives the status from the time of the last message and the time up to which the map is known to be complete.
"Live" ends after 3 s of silence. A stale read replaces the map only if its index is higher.
A topic remembers the index of the last deletion, and ends each stream that has sent an earlier state.

## Options

| Option | Result |
|---|---|
| Only send `end` | Not enough. A client or gateway that resumes beyond the scanned entries gets a snapshot, and an event does not store the index of its creation |
| Store that index, and put it in the resume token | A changed snapshot format, to save one read for each snapshot |
| End the whole topic at a deletion | A watcher that joins after the new creation, before the feed has reached the deletion, would be told that the event does not exist |

**Cost.** One read of the sections for each snapshot. A stream that keeps up has a snapshot only at its start.

**Tests.** `SeatMapPageTest.showsTheSectionsOfAnEventThatWasCreatedAgain` and `showsAGrowingAgeAfterItHasBeenLive`; `SeatStreamTest.streamEndsAtADeletionAlthoughTheEventIsCreatedAgain`.

## A stream that resumes after the deletion

A [review](review-of-the-bug-round.md) found a sentence of the manual in place of the rest of the fix. Staged with a cut link between a gateway and its replica, the gateway's watcher got the new event's snapshot on an unbroken connection.
The replica exempted every resumed stream from its check, and a gateway's upstream is one. A gateway also resumes it without any fault, to confirm the state for a new watcher.

**Fix.** From inventory version 4 on, an event stores the index of its creation, which the result of its totals carries to the stream's topic. A stream that resumes from before that index ends with `event_not_found`, and a gateway passes that on.
The option above that was rejected for its format costs less now, as version 4 is unreleased and the token stays as it is. A token without this log's tag ends no stream, as its index may be of another log.

| Option | Result |
|---|---|
| Only drop the exemption | Covers a topic that saw the deletion, but not the replica of a failover |
| Scan the feed for a deletion | A replica stops at 100,000 entries, which are two seconds of a sale |
| The gateway ends its streams at every upstream snapshot after a resumption | All its watchers would reconnect under load, and the clients would hide that `end` |
| A digest of the creation in the token's tag | The totals and the ranges are separate reads, so a tag could be of the wrong event, and end a valid stream |
| A field with that index in `SeatUpdate` | The fix for the case below, built last |

**Cost.** Up to 8 bytes in the snapshot and 16 of heap for each event.

**At a gateway.** It learned of a deletion only from its upstream's `end`. If it did not follow the event then, a client that resumed on it got the new event's snapshot, in 43 of an independent tester's 99 resumptions.
A snapshot over gRPC now has `absent_index`, which the gateway records as a replica records the creation. Earlier clients ignore the field.

An event that was created before version 4 has no stored index, so 0.1.0's behaviour stays for a deletion and a creation before the upgrade. The changelog has that step.

**Tests.** `SunlogGatewayTest.watcherGetsTheEndOfAnEventThatWasCreatedAgainDuringAnUpstreamReconnection` and `streamThatResumesOnAReplicaEndsOnlyIfItsEventWasDeleted` failed before, as did `streamThatResumesOnAGatewayEndsIfItsEventWasDeleted`.
