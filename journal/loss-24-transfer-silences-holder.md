# LOSS-24: a log transfer makes its holder count as failed

An independent tester of the rollback fixes (a model) found it on real processes. One holder of a sale was dead, one was rolled back, and the third had 2 Mbit/s. The sale was lost.

## Cause

The transfer of a 4 MB tail to seven peers delayed the holder's heartbeat replies beyond 2 s. That happened in a fetch without a leader, and after the holder's election.

## Fix

| Rule | Without it |
|---|---|
| Arriving entries and partial messages count as replies. Other voters fetch only while the blocked one is behind them, within a window that grows while the link has no queue | The fetch silences the holder |
| A replica tells unelectable peers whose entries still reach it, if that sender's replies are late (`TransferReporter`). Such a sender counts as replying, also before its first reply | The elected holder's appends to the other followers silence it |
| An elected leader sends earlier terms' entries within a window of 64 KiB, which grows fourfold in each round trip until its first commit (`SlowStart`) | Seven copies of the tail occupy the link for 112 s, although the leader steps down after 2 s |
| A leader that steps down before its first commit does not campaign while a blocked voter fetches its tail (`HolderBackoff`) | It wins again about every 9 s, and each leadership interrupts the fetch |

## Attempts

- Counting every data message failed three campaign seeds, where a peer with a one-way link blocked elections.
- With only the first rule, `rollback/tail_fetch_silences_holder.py` got no answer in 100 s. Its logs showed one election, a step-down after 2 s, and no later leader: no loss, but the queued copies.
  The guess that `LogTailExchange` restarts its delay too often did not explain that run.
- The reports alone did not pass the simulator's test: the first batches, of 300 KB each, left a gap of 2.4 s.
- With the reports and the slow start, the script failed again, now through the repeated elections. Hence the backoff.

## Limits

A holder from which no replica receives a byte for 2 s is like a dead one, which is [LOSS-12](loss-12-rollback-without-evidence.md).
By default the simulator's shared queue reports no partial messages, unlike the transport. At 1 Mbit/s one batch takes 2.4 s there, and such a run loses the sale.
With the transport's reports it does not (`saleSurvivesIfTheHoldersSharedQueueIsVerySlow`), and the script passed once with `MBIT_S=1`.
Behind a fair queue the holder stays the leader, and feeds all followers at once; that delay is [HANG-21](hang-21-quorum-far-behind.md).

## Cost

The other voters fetch 1 s later. A first commit that needs more than 64 KiB of earlier entries takes one more round trip for each factor of four. One new message, in protocol 3.

## Tests

`SlowHolderTest`. `saleSurvivesIfTheElectedHolderFillsItsLinkQueue`, `saleSurvivesIfTheHoldersQueueIsFullBeforeItsFirstReply` and `failedLeaderDoesNotInterruptTheFetchOfItsTail` failed before their rules.
Planted bugs: `transfers-not-reported`, `reported-sender-without-reply-ignored`, `no-slow-start`, `failed-leader-campaigns-during-fetch`.
The script passed once, with an answer after 32 s, of which one copy of the tail takes 17 s.
