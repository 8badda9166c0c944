# HANG-45: feed reads stall another client's live stream

Found by an independent tester of the server's fixes (a model). The fix of CRASH-2 caused it.

## Symptom

While 60 clients repeated a filtered read from index 1, a caught-up `StreamLog` got 15 pages in 25 s instead of 214. The longest gap was 9.5 s.

## Cause

Reads and streams shared one fair semaphore of scan permits. A scan held its permit for up to 1 s, so each page of a stream queued behind the whole scans of all reads.

## Fix

- Reads and streams each have half of the permits. Their sum, which bounds the memory, is unchanged at the documented heaps.
- That alone would leave a live stream behind the scans of streams that catch up, and make reads wait longer for fewer permits. So a scan also ends after its current batch if another waits for a permit.

## Tests

`FeedBoundsTest.streamDoesNotWaitForTheScansOfReads` and `scanEndsAfterOneBatchWhileOthersWait` failed on the old code.

On real processes, `tools/reproductions/limits/feed_reads_delay_live_stream.py` passes: the longest gap was 0.4 s at a heap of 1 GiB, and 0.3 s at 256 MiB.

## Cost

Pages are shorter while readers wait, so those need more requests. Their throughput was not measured.

## Again, beside streams that catch up

An independent tester of the clients (a model) ran 60 filtered streams from index 1 over 40 large seat maps. A live stream then got entries every 0.8 s, and none for 2.2 s.
The first fix had assumed that one batch of each other reader is a short wait. Filtering 60 batches of 1 MiB on one thread is not.

A stream whose last page reached the feed's end now builds its next one with permits of its own: half of the streams' scan permits, and separate encoding permits.
The distance from the end in indexes was rejected as the criterion, because 40 indexes can be 40 MiB.

`FeedBoundsTest.liveStreamDoesNotWaitForTheScansOfStreamsThatCatchUp` failed on the old code. Its first version never opened its blocking calls, and its second left streams spinning in later tests.
With `tools/reproductions/limits/catch_up_streams_delay_live_stream.py`, entries now arrive every 0.13 s, with gaps of at most 0.2 s.

Streams that catch up have half as many concurrent scans, and streams can use one or two more cores. A live stream whose page ends before the feed does waits with them until it has caught up.

## A leak that was not in the product

The server's tests logged leaked Netty buffers. With paranoid leak detection, a run of `FeedBoundsTest` and some memory tests gave 345 reports, all from the pipelines of the tests' own gRPC clients.
A blocking call releases its unread messages only when it is read, and `FeedBoundsTest` abandoned its stalled streams. It now drains them, and the same run gives no report.

## Again, after one burst

An independent tester of the embedding and client fixes (a model) added 3,400 writes a second and one batch of 3,000 to the 60 readers. The live stream then lagged by up to 10.5 s.
One full page had moved it to the streams that catch up, where it got one page in each round: less than the write rate.

`StreamLag` now measures the lag in time. A stream is live while it reaches, within 10 s, the index that was the feed's end. So a stream also becomes live without ever reaching the end of a growing feed.

`FeedBoundsTest.streamStaysLiveThroughABurstOfSeveralPages` failed on the old code. With `tools/reproductions/limits/burst_demotes_live_stream.py` the lag is below 0.1 s.

Cost: a stream that falls behind shares the live streams' permits for up to 10 s. One that lags by more still gets one page in each round.
