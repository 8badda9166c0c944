# The retention index is a log entry

## Problem

Each replica deleted its feed by its own limits, and called what it had deleted `log_compacted`. Three readers then had to guess whether an index was gone for the cluster:

- A read without `from` counted the peers that had passed a gap ([OTHER-31](other-31-stale-feed-prefix.md)). The first two thresholds caused [LOSS-36](loss-36-backup-omits-retained-records.md) and [OTHER-52](other-52-larger-retention-reopens-lost-range.md).
- The Java client asked every replica, and compared their last statuses ([OTHER-36](other-36-compaction-reported-as-outage.md)).
- The inspection relied on a file that a full disk could not write ([OTHER-64](other-64-unsaved-retained-index.md)).

Each had an expected-to-fail test. [The first design of the feed](feed-history.md) had rejected a log entry because "retention is local"; that was the wrong guess.

## Which index does the leader append?

Each heartbeat has the first index that its sender's limits keep. Only the last row was built; the others were rejected by reasoning.

| Rule | Why not |
|---|---|
| The leader's own, or the highest | One small volume or one typing error deletes everybody's history |
| The median | Five nearly full disks delete what four replicas could keep for the whole period |
| The one that `N - f` replicas have passed | It needs no timer, but an upgrade would at once delete what one or two larger replicas store |
| The lowest of the connected replicas | A restart of the only large replica deletes its history |
| The lowest of all last reports | One dead replica stops the retention. The others then evict locally, and reads from the start are `unknown` until it returns |
| **The lowest of all, with two exceptions** | Chosen |

The exceptions: at most `f` stale replicas count for 5 minutes only, and a disconnected replica stops counting once the others have expired the end of its feed. Without the second, the state of OTHER-31 returns: old records, a gap that nobody stores, and new records.
The timeouts restart while more than `f` are stale. Otherwise the end of a long outage would drop whichever replica serves last.

So an index expires only after `N - f` replicas have expired it, or when size limits have already cut it off from the newer records.

## Other decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Is `log_retention` a setting in the log? | No | Its size is a property of one volume. With the lowest index, differing files are safe, and a larger value takes effect with the first restart |
| A volume that is too small | It evicts expired segments at 9/8 of its limit, or at the limit if under 5% of the volume is free. It fetches only from its expiry index on, which never falls within one start | Evicting at the limit makes a gap on every replica for the duration of each commit. Expiring at 7/8 instead would shorten the history at the upgrade |
| Is such a replica a complete copy? | Yes, from its expiry index on | With one large volume, `restart_safe` would never hold |
| A backup's pin | Defers the index on that replica, and on the peers from which it reads | A pin in the leader's minimum races with an entry that is already appended, so the local rule is needed anyway |
| When are segments deleted? | Once the entry is on the replica's own disk. The inspection reads the index from the snapshot's start and the later entries | Waiting for a snapshot never deletes on a quiet cluster |
| The entry in the public feed | A `policy` entry with the setting `retention_index` | The manual of 30b2e9ac lists a closed set of kinds, so a consumer may fail on a new one |
| The upgrade | The index starts at 1. What an old replica had deleted is absent until a peer reports it as stored | No further rule was needed |

Voting on absent indexes remains for records that lost every copy, which no log entry can know.

## What failed first

- A replica on a replaced disk reported index 1 while it fetched, and held the retention back. `FeedHistoryTest.peersKeepTheGapOfAPinnedFeedUntilThePinEnds` showed `Missing` where it expected `Compacted`. A stale replica now protects only records that it stores.
- The test of a minority that commits alone used three replicas, as the entry on OTHER-31 says. The leader steps down without a fourth, so it uses four.

## Evidence

`check_retention_upgrade.py`, one run with three processes of 30b2e9ac and limits of 8, 8 and 32 MiB: the first indexes were 1066, 1066 and 394 before the upgrade, and 394 on all after it.
After 16 MiB more they were 906 on all, the small feeds had 8.0 and 9.0 MiB, and the client of 30b2e9ac read through the new entries.

## Limits

- What only one or two replicas keep expires when they have been down for 5 minutes.
- A replica that evicted above the retention index has an incomplete feed, so its offline backup exits with 1. Its online backup reads from the peers.
- Just after an upgrade, an index that a replica had deleted reads as `log_compacted` until a peer that stores it has connected, as it did before.
  [An independent test](independent-test-feed.md) later ended that for 30b2e9ac's directories.
- An old directory's records before an expired gap stay until they expire, and a read from the start then meets that gap on every replica.
