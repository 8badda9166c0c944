# LOSS-141 and OTHER-31: a small replica evicted the last copy

## Problem

A replica evicted expired segments at 9/8 of its own size limit. It assumed that the replicas with larger limits stored them. The monitor was right in all three seeds:

| Seed | Trace |
|---|---|
| 91000253 | Two replicas. The larger one was cut off, and installed a snapshot with the gap 804 to 914. The smaller one had by then evicted through 867 |
| 91000814 | After a recovery, a survivor evicted through index 46 before the replaced disks, which fetch the newest records first, had them |
| 91001153 | The same with one survivor of five, through index 107 |

The guess that a lagging replica explains all three was wrong. OTHER-31's gap was the same loss, not only a wrong start of the feed.
Reading found a second path: the leader raised the retention index past any number of disconnected replicas once the others' *expiry* indexes had passed the end of their feeds.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| One retention for the cluster, the smallest; no eviction | The least code. But one small volume or typing error deletes all history, the upgrade deletes stored records, and the monitor would have to become weaker |
| One retention, the largest; eviction only on a full volume | A smaller volume then stays 95% full, and has no room left when the larger replica lags. The same loss follows |
| Raise the retention index past every gap | It deletes more records to hide the loss |
| Writes wait for the lagging replica | It breaks progress with any 7 |
| **Report the size limit, and evict only what no peer still needs** | Chosen: it supplies the input that was guessed |

A peer needs a segment if its limit covers the later bytes, it has not expired it, and it has no durable copy (`FeedDemand`). A feed is bounded by the largest limit plus a segment, and by the volume's reserve.
The leader now passes a disconnected replica only when the records after its feed are on no feed, or after the 5 minutes as before.

## Evidence

| Run | Result |
|---|---|
| `small_replicas_evict_what_large_one_lacks.py`, 16, 16 and 1,024 MiB, once each | Before: every feed starts at index 4689. After: all 301 MiB are kept and all backups succeed. The small feed that was awaited fell from 301 to 17 MiB |
| 3,000 seeds from 94000000, and 1,000 with rollbacks from 95000000 | No violation |
| 1,000 seeds from 93000000, all with differing limits from 8 KiB | No feed violation. One untraced `LIVENESS` failure, with three replicas and delays of 1.1 s |
| Six new planted bugs | Each is caught by a scripted test |

## What cannot be kept

If every replica that has applied a record has under 5% of its volume free, and all replicas with room lag, the record fits nowhere. Either writes wait for a replica that may never return, or the record is deleted.
Writes go on. Reads report the gap with the next index, and the records before it stay (`RetentionTest.recordsThatFitOnNoVolumeAreReportedAsAGap`).

## Expired records that return

Seed 919 then reported a compacted index that another replica stored. All five replicas had equal limits, and four had evicted those records as expired.
The fifth was being rebuilt, and attached them from its damaged directory just before the read. The others serve them after its next heartbeat.

No retained record was involved, and no replica can know of a copy before it is reported. For an index beyond the guaranteed retention, the monitor now reads once more after 1 s, and applies the same rule. Other indexes get no second read.
