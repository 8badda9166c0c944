# HANG-75: a message of 30 to 100 kB never completes at 256 kbit/s

Found by an independent tester of the clients (a model).

## Symptom

On a healthy cluster, `event create --map` of 30 kB timed out after 10 copies, and `seat list` of 100 kB after 450 kB.

## Cause

- Only requests of 32 KiB or more had a timeout that grew with lost attempts. A smaller one met the same 500 ms at every replica.
- gRPC reports inbound bytes for complete HTTP/2 frames, and one of 16 KiB takes over 500 ms.

## Fix

- After two lost attempts, a request of any size stays at a silent replica for a time that is proportional to its size, and doubles with each loss.
  After three it stays for at least 1 s, doubled up to 4 s, because a small request may be queued behind others.
- `PayloadObserver` reports reads of a gRPC socket. It ignores reads below 512 bytes, so that HTTP/2 control frames do not hide an unresponsive replica.

## Cost

A request's first two failovers are unchanged. Its third waits at least 64 ms for each kB, and later ones at least 1 to 4 s. The upload of 30 kB is still sent three times.

## Tests

`LargeMessageTest.requestBelowTheLargeSizeOutlastsTheLivenessTimeout` and `responseArrivesIfEachFrameOutlastsTheLivenessTimeout` failed on the old code. `PayloadObserverTest` has the threshold.
`medium_message_circulates.py` passes, with 93 kB uploaded and 113 kB downloaded.
