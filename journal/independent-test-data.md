# Independent test: events on disk, the seat stream, stale reads

By an independent tester (a model), who wrote none of this code.

## Method

Three replicas with heaps of 200 MiB kept 38 MB of an inventory of 76 to 485 MB in memory. Ten HTTP clients each owned 90 events of 10,000 seats, resent every write until it had an outcome,
and kept a model of the orders, holds, blocks and deletions. After each run, stale reads compared each replica's own seats, orders, holds, counts and event list with the model: all 900 events, or a third or a quarter in three of the checks.
29 watchers resumed at random replicas. Each map that they or a stale read saw was compared with the model at its index, and each `staleness_ms` with the times of the acknowledgements.

| Run, once each | Writes | Result |
|---|---|---|
| 30b2e9ac under load, SIGKILL of all, upgrade while clients resend | 23,342 | Equal to the model |
| Two kills during a snapshot, 4 bit flips on each of two replicas, an isolated leader, a wiped replica | 20,291 | Equal |
| `recover` from a survivor that lacked about 200 entries; a backup during deletions; its restore at the same addresses | 10,255 | Equal to the model at the surviving index. The watchers discarded the lost sales. A wiped replica gave no stale answer |
| 48 clients on 48 events of a million seats, of which four fit in memory; a restart; 600 watchers that never read | 2,485 | Counts and a tenth of each large map equal, and no replica failed. Of 10 sampled watchers, 9 were closed and 1 caught up. The event list differed, as the model omitted those 48; it was equal after their deletion |
| Bit flips on a stopped replica, then on three running ones | 9,407 | Equal. One backup failed with the damaged file's name, and the next succeeded |
| A start on those files, load, an offline backup and its restore | 7,067 | Equal |
| A wiped replica, and 12 bit flips on each of the other two | 2,129 | A second replica lost its snapshot, which exceeds the tolerated one. The status asked for `recover`. The state was not compared |

About 10,000 watchers' maps and 7,700 reads with `max_staleness_ms` had no violation. A replica that was paused for 5.7 s answered a bound of 1 s with a quorum read.
With a `read` token, the stream showed no buyer, and stale reads of orders were `forbidden` over HTTP and gRPC, as were those of holds over HTTP. `access_token` opened neither the orders nor the feed.

## Found

- **WRONG-160, open.** A replica that had applied a fork under cffc894 or e15b2a44, and then its peers' entries, passes `LogComparison`, which compares one entry. It then executes a second sale of a sold seat.
  [The design](comparing-anonymous-logs.md) named this limit, but no test or known issue did. `LogComparisonTest.replicaThatDivergedUnderAnEarlierReleaseSellsNoSeatTwice` builds the directory from a second simulated run, not with the old release.
  A fix needs a digest of the state at a common index. By reasoning, followers can hold the fork too, and emptying only the reverted leader's directory then does not suffice.
- While its source repairs the offered snapshot, a learner restarts the transfer without a delay: about 370 times in one rebuild.
- A backup that meets damage reports `unknown` with `timeout`, and does not try another replica.
- After reads without any write, `resident_bytes` still had its value from before them.

## The impossibility argument of LOSS-141

Agreed for a full volume: writes wait, or a record is deleted. Not agreed as written: "under 5% free" does not mean that "the record fits nowhere".
On a volume of 250 GB, a feed with a limit of 16 MiB evicts the last copy while 12 GB are free, although a feed with a larger limit may grow to 2 GiB within the same reserve.
Some reserve is necessary, because a full volume stops the replica, but its size is a policy. So the remainder is a stated limit, not an impossibility. The docs now say when a feed evicts.

## Changed tests

Their differences were read, and none was changed again.

| Change | Verdict |
|---|---|
| `ReleasedCommandsTest`, `InventoryDifferentialTest`, `RetainedIndexFileTest`, `FeedTest`, `FeedStreamIndexTest`, `RetentionTest`, the test of LOSS-130 | As strict for the new contract |
| `SnapshotTest` without paging; the additional read in `RegionalReadTest`; the simulator's late report of a corruption | Agreed. The last applies only to a file that the run has corrupted |
| `ExpiredGapTest` | Agreed: its old set-up no longer gives a gap, and `RetentionTest` requires that |
| `FeedBoundsTest` waits for 9 blocked scans, not 20; `StreamLagTest` is deleted | Agreed: 9 is every scan thread, and live streams use none |
| `FeedCheck` reads an expired index again after 1 s | Weaker, but only for records beyond the guaranteed retention, and the second answer meets the old rule. Agreed |

## Not checked

Nine replicas, wide-area delays, power loss, the gRPC seat stream under faults, stale reads at a reverted machine, and the limit of 4,096 watched events.
