# HANG-20: a proxy drops a result of over 4 MiB

Found by an independent tester of the clients (a model).

## Symptom

At an embedded replica without a link to the leader, a query with a 5 MB answer always timed out.

## Cause

`ProxyReplies` never split one result, and the transport drops a message of over 4 MiB.

## Fix

`ResultChunkSender` sends such a result in chunks of 128 KiB, with a window of 16. Without acknowledgements, the link's send buffer of 32 MiB would have been the next limit.
`ResultAssembler` takes all chunks of a result from one transfer, since another attempt may have read another state. The batch is not resent or timed out while chunks arrive. Both ends abandon a transfer after 2 s without progress.

## Cost

Two messages of protocol 3, so the bug remains until the cluster version has risen. A proxy answers `overloaded` beyond 8 concurrent transfers.

## Tests

`LargeProxiedResultTest` timed out on the old code, and passes with answers of up to 40 MiB and a command's result of 5 MiB. `ResultChunksTest` covers lost and mixed chunks, and catches the planted bug `result-chunks-are-mixed`. The random campaign has no results of this size.

On real processes, `large_answer_is_dropped_by_proxy.py` passes.
