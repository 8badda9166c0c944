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
