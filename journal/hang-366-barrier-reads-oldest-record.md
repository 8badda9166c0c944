# HANG-366: a gateway's streams needed the feed's oldest record

Found by a design review and reproduced by two independent testers (all models).

## Symptom

One replica kept more of the feed than the others. After its stop, all seat and feed streams of a gateway failed for 5 minutes, while sales and the replicas' streams worked.

## Cause

The gateway's barrier was a feed read from index 0, which fetches the oldest record from a peer. A failed barrier ends all streams. It also competed with consumers for the 64 feed threads.

## Fix

`ReadLog` with `index_only` runs the read barrier and reads nothing, and the gateway uses that. A replica of 0.1.0 ignores the field, and answers as before.

A read after the last barrier's index needs no new field, but fails after a compaction, a recovery or a snapshot's installation, and still takes a feed thread. A `from` beyond the log is refused by a restored cluster.

## Test

`UpstreamConnectionTest.gatewaysStreamsDoNotNeedTheOldestFeedRecord`.
