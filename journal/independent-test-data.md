# Independent test: upgrades, the archive, the feed's files and transfers

An independent tester (a model) wrote none of this code. It ran real processes on three shared cores, most from the unpacked tarball of ecb4eb8c, with 3 or 5 replicas.

The load was random writes over HTTP, each resent until it had an outcome: holds that expire, orders, refunds, exchanges, blocks, added sections, cancelled and deleted events.
On this release it also had transactions, groups, channels, access codes, transfers, check-ins, streams and scheduled sales. The checks were these:

- In the upgrades and rebuilds under that load, all replicas have the same feed. Without a recovery, each acknowledged write is in it once, at its index, with its result.
- A separate model of the feed gives the orders of each event and of each buyer.
- A filtered read equals the filtered whole feed.
- For a restore, the inventory's bytes equal those of a backup that the original cluster gave at that index.

## Findings

No write was lost, no answer was wrong, and no replica was falsely fenced.

| Finding | Cause | Result |
|---|---|---|
| HANG-180: after an upgrade from e15b2a44, one flipped bit in a cold event stopped the replica at every start | Until its first snapshot after the `StateCheck`, each start hashes the whole state. That read failed, and a start verifies only the catalog and the holds | Fixed. The failure now requests the full verification, so the replica stops once and then rejoins. `PagedInventoryTest.damageThatFailsADigestIsReportedByTheNextStart` failed before; the real case was repeated |
| Without a usable temporary directory, `restore` of an archive printed a stack trace | Only the feed explained a Zstandard library that cannot load | Fixed, and checked by running three commands. There is no automatic test |
| A running replica does not rewrite a damaged copy of a compressed segment's header | `FeedCompressor` checks each segment once for each start | Not changed. Reads use the other copy, `sunlog log --data-directory` reports it, and a restart repairs it |
| The archive's page promised a resend's first result at any replica | One that has not fetched the restored state does not know the former cluster id | The page now says so. The Java client reports `unknown` for such a resend. Found by reading |

For HANG-180, a repair of the one event from a peer would avoid the stop. It was rejected: it needs a retry of the digest in `core`, for a case that ends with the next snapshot.

A wrong guess: events that keep an old release's bytes on one replica, and are encoded again on another, would give different digests. They did not.

## What ran

| Subject | Runs |
|---|---|
| Old data | Five directories: three of e15b2a44, one of 30b2e9ac, and one of both in turn. They had 26,000 to 410,000 entries and up to 2,112 events. Each replica's snapshot had another index. In four, one replica had been wiped, and one was killed before the others |
| Upgrades | 2 plain; 3 with 22 kills of one to three replicas in all; 1 with a late replica; 1 with a wiped one; 3 with a flipped bit; 3 with `recover`, before and after the comparison. In the largest, the three final states had equal bytes |
| Restores | 6 from SeaweedFS, after 7 archiver kills and 2 leader kills, and 18 from a directory, all with equal bytes. 3 between two writes of one log time and 1 in padding matched the model. There 25 resends from before the index got their first results, and 17 later ones `session_expired` |
| Archive faults | Restores beside a base every second and `--keep 3s`; a file size limit in place of a full volume; a feed that expired while the archiver was down; two recoveries in a row, also with the archiver down and ahead of the survivor. 10 missing, flipped, truncated or exchanged objects were each named by the restore and by `--verify` |
| Pruning | 2 restores were paused until their objects were pruned. Each failed with an object's name, and no replica started on its directory |
| Rebuilds | 3 wipes under load at 20 Mbit/s, with 7 interruptions: the source's restart, the receiver's, and a cut |
| Compressed feed | 12 damaged files on running and stopped replicas: a bit, a header, both tables, the end of the data, a truncation |
| Cold reads | 348 reads by id after restarts, with reads that followed a refund on another replica |
| Fuzzing | `transfer`: 5.3 million inputs in 61 s, no finding |
| Tarball | `serve`, `cluster`, `backup --follow` to S3, `restore`, `recover` and `openapi` |

## Changed tests

These were compared with ad799ac5: `FeedFailureCountTest`, `MonitoringTest`, `RetentionTest`, `FeedHistoryTest`, `PagedStateTest`, `TransferPacerTest`, `LargeResultTest`, and `ResultChunksTest` with its successor.
Random records in place of zeros restore what the size limits tested. Two tests allow more, as their mechanisms do: an idle transfer ends after 3 s instead of 2 s, and the first chunks of concurrent large reads may overlap. None was changed further.

The tester agrees that [HANG-21](hang-21-quorum-far-behind.md) is open and not impossible: its bound holds only for replicas that acknowledge prefixes.

## Not checked

- A real fork, so the comparison's true positives ran only in the simulator. No data of cffc894.
- Nine replicas, peak load, a power loss, a volume that is really full, and a slow S3 server.
- By reasoning: a wiped or lagging replica that installs a diverged peer's snapshot reports that peer's digest. Of three replicas, those two are a majority, and fence the third. The cluster then has one state, and the fenced directory keeps its data.
