# HANG-16: the Java client abandons a large response at every replica

Found by an independent tester of the clients (a model).

## Symptom

A `readLog` of 1.7 MB timed out on a healthy cluster at 10 and 100 Mbit/s, after the client had received about 11 copies.

## Cause

Only a complete response ended a silence, and the probe's response waited behind the large one. The client moved the request and ignored its response, at each replica in turn. A large request had the same loop, and the 8 s limit on an attempt ignored progress too.

## Fix

- Each transport reports the bytes of an incomplete response, and they end the silence.
- No attempt expires while a response is arriving on its connection.
- Requests of 32 KiB or more lengthen the next probe's allowed silence as at 4 Mbit/s, within the 4 s.
- A stall moves a call once, so a call that causes stalls cannot circulate.

Accepting the response of any attempt was rejected by reasoning: the copies would still share the slow link.

## Cost

After a large request, leaving a silent replica takes up to 4 s. A call that meets a second stalled replica waits for the liveness timeout.
By reasoning, uploads well below 4 Mbit/s can still circulate, and a `ChangeFeed` still needs each page within 5 s.

## Tests

The four cases of `LargeMessageTest` failed on the old code. They cover both gRPC transports; the HTTP report has no test of its own.

On real processes, `large_response_never_completes.py` passes at 10 Mbit/s.
