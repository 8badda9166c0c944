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

## Concurrent transfers

An independent tester of the clients (a model) then showed that 8 answers of 5 MB starve each other at 50 Mbit/s. Each transfer had its own window of 2 MiB, so its next chunk waited behind 14 MiB, for longer than the idle timeout, and the retry began at offset 0.

The transfers now share one window, and each has at least one chunk in flight. `ResultChunksTest.concurrentTransfersOnASlowLinkAllComplete` failed without that, and `proxied_large_answers_never_arrive.py` passes: all 8 arrived in 7.8 s. By calculation, a chunk waits behind at most 23 others, which fits the timeout from 12 Mbit/s.

An independent tester of the clients' fixes (a model) confirmed the limit: three concurrent answers starve at 3 Mbit/s, and passed from 6 Mbit/s. `ResultChunksTest.concurrentTransfersOnAVerySlowLinkAllComplete` is expected to fail. A fix needs both ends to count another transfer's chunks as progress, and the gateway not to resend a batch whose first chunk is queued. It has not been tried.

## A race in the test's set-up

`LargeProxiedResultTest` once timed out before its first query. The gateway had won the election, and the set-up kept asking it to hand off to the replica that it cannot reach. It now moves the leader through the third replica.
