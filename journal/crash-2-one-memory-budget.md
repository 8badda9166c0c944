# CRASH-2: stalled readers and large reads exhaust the heap

Found by an independent tester of limits (a model).

## Symptom

130 stalled HTTP readers exhausted a heap of 1.5 GiB. At 256 MiB, so did 4 clients that listed orders, or 64 feed streams.

## Cause

Every bound was a constant for one connection, stream or event loop. Nothing bounded their sum, or followed the heap.

## Fix

`ClientMemory` is one budget, with an account for each connection; docs/limits.md has its rules.

- A connection may hold only as much as remains free, and stalled ones are closed before others are refused. Closing alone was rejected: healthy readers of large responses would close each other.
- A feed page shrinks with the free memory, and is built only when it can be sent. A new stream replaces a stalled one.
- Queued results, including those of writes, share a bound from the heap. A write's result is dropped as `timeout`, never as `overloaded`.

That passed the tester's scripts. `tools/reproductions/limits/smallest_heap_under_load.py` then ran 11 kinds of load at 256 MiB. The replica survived each alone, but not all together:

1. A heap dump had about 40 MiB of pending requests for client ids, and 27 MiB of pending commands. The first are now charged to the budget, and the bound of the second follows the heap.
2. It failed once more, just after 4,200 idle streams, without a dump. Four further runs did not repeat that. An idle gRPC connection with TLS and one stream measured 15 KiB of heap, so the cap at that heap fell from 5,461 to 2,048. That cause is inferred.
3. An evicted connection's buffers are freed only when its loop runs tasks, so the loops now read no input until then. This is by reasoning: a burst on 800 connections after a pause did not stop the code without it.
4. Memory outside the heap grew to 359 MiB at a heap of 716 MiB, although a container leaves 304. Direct buffers were 27 MiB in a run at 256 MiB. Limiting the JDK's cached file buffers alone changed little. With trimming of the C heap too, the process ended at 485 MiB instead of 562, in one run each.

## Tests

`ClientMemoryBoundTest.stalledHttpReadersShareOneBudgetAndYieldItToHealthyOnes` and `ResultDispatcherTest.resultsOfWritesAreBoundedAndNeverReportedAsRefused` failed on the old code. `ClientMemoryTest` and `FeedBoundsTest` cover the budget's rules.

On real processes, `unread_http_responses.py`, `small_heap_reads.py` and `feed_streams_memory.py` (560 MiB) pass. `smallest_heap_under_load.py` passed twice at 256 MiB after step 3, and with the final options at 716 MiB, where the process ended at 977 MiB. No run had a snapshot install forced during the load, or an enforced container limit.

## Cost

Bursts of large reads or records are refused sooner on small heaps, and a heap below 4.1 GiB lowers the connection cap. A client that reads less than 32 KiB a second can be closed while memory is short. The effect of the accounting and of the trimming on speed was not measured.
