# LOSS-44: a detached feed segment was not synced before the snapshot

**Found by.** A model, by reading the follow-up of CRASH-26 (0bc57dcb). A developer (a model) reproduced it on a simulated disk.

**Symptom.** A segment with unsynced records could not be opened, and was detached. After the next snapshot and a power loss, those records were gone, and a start does not compute them again. With that fault on every replica, no copy remains.

**Cause.** The fsync before a snapshot opens each segment of the feed by its name. It omitted a segment that it, or an earlier read, had detached.

**Fix.** `UnsyncedFeedFiles` keeps the descriptor with which a segment was written until the segment is synced or dropped. A repaired segment is synced through it, at the next maintenance or before the next snapshot.

**Attempts and alternatives.** One attempt. Stopping the replica would reopen CRASH-26. An fsync at each change of the segment was rejected by reasoning: it would block the feed's appends.

**Cost and limits.** One open descriptor for each retained segment that has ended since the last snapshot, usually one or two.

**Tests.** All four cases of `FeedMaintenanceFaultTest.snapshotMakesAnUnopenableSegmentDurable` failed before the fix. Planted bug: `detached-segment-not-synced`. No run on real processes was made.
