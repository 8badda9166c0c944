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

On real processes, `tools/reproductions/limits/feed_reads_delay_live_stream.py` passes: the longest gap was 0.4 s at a heap of 1 GiB, and 0.3 s at 256 MiB. A live stream beside many streams that catch up was not run.

## Cost

Pages are shorter while readers wait, so those need more requests. Their throughput was not measured.

## A leak that was not in the product

The server's tests logged leaked Netty buffers. With paranoid leak detection, a run of `FeedBoundsTest` and some memory tests gave 345 reports, all from the pipelines of the tests' own gRPC clients.
A blocking call releases its unread messages only when it is read, and `FeedBoundsTest` abandoned its stalled streams. It now drains them, and the same run gives no report.
