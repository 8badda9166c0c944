# LOSS-2: a damaged snapshot deleted the log and the feed

**Found by.** An independent tester of storage (a model).

**Symptom.** One wrong byte in a manifest shrank a feed from 134 MB to 463 bytes, and reset the log. This file covers the deletion, not the empty cluster that then formed.

**Cause.** A start cut the log and the feed at the newest valid snapshot, which was the origin.

**Fix.** The file `lost-entries` durably records the loss. A log that lacks its snapshot stays in place, with the snapshot's and the feed's files, until a leader sends entries or a snapshot. Feed segments beyond the usable log of any damaged directory are then renamed to `detached-feed-I-J`. A replica that is in sync copies back the records that no connected peer stores, unless their term is before the cluster's generation.

**Attempts and alternatives.** Keeping the records in the live feed was rejected by reasoning: a recovery may discard them, and each crash between the new generation and their removal would serve a lost sale. Preferring the detached copy to a peer's was rejected for a like reason. `StorageDamageTest` failed at first, because a power loss undid its unsynced truncation of a snapshot that is no longer deleted; it now syncs the truncation. The fix contributed to [LOSS-23](loss-23-start-erases-commit-index.md).

**Cost and limits.** Detached files take disk space until they are refetched or expire. Records from before the last recovery stay in them, and are not served. That breaks the promise of a readable feed if the recovery kept them and no peer has them: `FeedHistoryTest.detachedRecordsThatARecoveryKeptAreServed` is expected to fail. A fix must know the kept range of every recovery, which only the feed records. Attaching backwards from a stored successor was considered, and not built. If every snapshot is damaged, nothing rebuilds the state from the feed; no promise covers damage to every disk. The previous release ignores both new kinds of file.

**Tests.** `LostEntriesTest`, `DamageIsolationTest.snapshotFileThatIsPutBackFindsTheLogAndTheFeed`, `FeedHistoryTest.damagedSnapshotOfTheLastHolderLosesNoRecord` and `detachedRecordsThatARecoveryDiscardedAreKeptButNotServed`; planted bugs `damage-deletes-feed` and `attach-discarded-feed`.

**Rerun.** `damaged_snapshots_form_empty_cluster.py`, also with `--single`, and `k8_feed_record_lost.py --corrupt-snapshot` pass (one run each). The last ran before the fix of LOSS-11, which invalidates its set-up; its replacement `replaced_disks_keep_feed.py --corrupt-snapshot` passes too.
