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

An independent tester of the clients' fixes (a model) confirmed the limit: three concurrent answers starve at 3 Mbit/s, and passed from 6 Mbit/s. Three rules fixed that:

| Rule | Without it |
|---|---|
| At both ends, a transfer is not idle while other chunks cross its link, up to the 40 that can be queued before its own | It expires in the queue. Without the bound, an abandoned one would keep its slot |
| A proxy ignores a resent batch whose result it is sending | The copies take all 8 slots, and a copy's `overloaded` ends the request |
| The gateway acknowledges unused chunks too, with transfer id 0 | The chunks of requests that have timed out look like a silent link |

A request whose first chunk is queued for 5 s still times out, and its retry succeeds once the queue is shorter. Deferring that timeout was rejected by reasoning, as the gateway cannot tell such a request from a lost one.
Cost: after the loss of a first chunk, the resend waits until the proxy's transfer has expired.

`ResultChunksTest.concurrentTransfersOnAVerySlowLinkAllComplete` was an expected failure, and passes. The planted bug is `queued-result-transfer-expires`. With `MBIT_S=3 QUERY_COUNT=3`, the script's answers arrived in 40.2 s; their bytes take 40 s.
`LargeResultTest.concurrentProxiedResultsArriveOnAVerySlowLink` runs three writes through whole replicas. Its first version also ran eight, passed with three seeds, and failed without each of the rules. That case was removed, as it exhausted a heap of 1.2 GB.

## A race in the test's set-up

`LargeProxiedResultTest` once timed out before its first query. The gateway had won the election, and the set-up kept asking it to hand off to the replica that it cannot reach. It now moves the leader through the third replica.
