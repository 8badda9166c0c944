# CRASH-4: one message of status requests exhausts the heap

Found by an independent tester of limits (a model).

## Symptom

590,000 `GetStatus` requests in one `Execute` message blocked an event loop for 50 s, and exhausted a heap of 716 MiB.

## Cause

A batch ran in one turn, and the stream tested its limits only between messages. It also kept an object for each request.

## Fix

`BatchStream` suspends a batch while its responses are unsent, and after 10 ms. The message is charged to the budget meanwhile. `EncodedRequests` finds each request during the iteration.

## Tests

`ClientMemoryBoundTest.batchOfStatusRequestsProceedsOnlyAsItsResponsesAreRead` failed on the old code.

On real processes, `status_batch_heap.py` passes, and gets all 590,000 responses.

## Cost

The outer fields of a batch are scanned twice; not measured.
