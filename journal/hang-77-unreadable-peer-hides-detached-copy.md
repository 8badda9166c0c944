# HANG-77: a peer's unreadable detached file kept an intact one from being attached

**Found by.** An independent tester of the operator's tools (a model), as a lead. The simulator showed it; it was not run on real processes.

**Symptom.** After read errors on all replicas had ended on one, that replica did not serve its records.

**Cause.** It attached only indexes that no peer reported. A peer reported those of its own detached file, which it could not read.

**Fix.** A replica in sync also attaches once its gaps have not changed for 5 s.

**Attempts and alternatives.** One attempt. With the fix of WRONG-57 alone, it would wait 30 s for each such peer.

**Cost and limits.** A stalled fetch causes up to 30 more reads of a failing file.

**Tests.** `FeedHistoryTest.unreadableDetachedSegmentOfAPeerDoesNotHideAnIntactOne` failed before the fix.
