# LOSS-2: a damaged snapshot deleted the log and the feed

**Found by.** An independent tester of storage (a model).

**Symptom.** One wrong byte in a manifest shrank a feed from 134 MB to 463 bytes, and reset the log. This file covers the deletion, not the empty cluster that then formed.

**Cause.** A start cut the log and the feed at the newest valid snapshot, which was the origin.

**Fix.** The file `lost-entries` durably records the loss. A log that lacks its snapshot stays in place, with the snapshot's and the feed's files, until a leader sends entries or a snapshot. Feed segments beyond the usable log of any damaged directory are then renamed to `detached-feed-I-J`. A replica that is in sync copies back the records that no connected peer stores. The first version refused all whose term is before the cluster's generation, and so lost those that a recovery had kept. The next stored entry now decides, newest file first: the records are attached if it has their term, or if its predecessor is at most 500,000 indexes later, which is half of the least that a recovery skips. A recovery entry's predecessor is the last kept index. A file waits while the gap after it can still be fetched.

**Attempts and alternatives.** Keeping the records in the live feed was rejected by reasoning: a recovery may discard them, and each crash between the new generation and their removal would serve a lost sale. Preferring the detached copy to a peer's was rejected for a like reason. `StorageDamageTest` failed at first, because a power loss undid its unsynced truncation of a snapshot that is no longer deleted; it now syncs the truncation. The fix contributed to [LOSS-23](loss-23-start-erases-commit-index.md).

**Cost and limits.** Detached files take disk space until they are refetched or expire. They do not count toward the feed's size limit: retention would then delete live segments while a refetch or a read error duplicates them. Records from before a recovery stay on disk unserved if over 500,000 later indexes, with the end of their term, are lost on every replica. Nothing then shows whether a recovery discarded them. If every snapshot is damaged, nothing rebuilds the state from the feed; no promise covers damage to every disk. The previous release ignores both new kinds of file.

**Tests.** `LostEntriesTest`, `DamageIsolationTest.snapshotFileThatIsPutBackFindsTheLogAndTheFeed`, `FeedHistoryTest.damagedSnapshotOfTheLastHolderLosesNoRecord` and `detachedRecordsThatARecoveryDiscardedAreKeptButNotServed`, `detachedRecordsThatARecoveryKeptAreServed`, which failed before the second fix, and `DetachedRecoveryTest`; planted bugs `attach-refuses-kept-feed`, `attach-passes-kept-index`, `damage-deletes-feed` and `attach-discarded-feed`.

**Rerun.** `damaged_snapshots_form_empty_cluster.py`, also with `--single`, and `k8_feed_record_lost.py --corrupt-snapshot` pass (one run each). The last ran before the fix of LOSS-11, which invalidates its set-up; its replacement `replaced_disks_keep_feed.py --corrupt-snapshot` passes too.
