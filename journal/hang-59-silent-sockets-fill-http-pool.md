# HANG-59: silent busy sockets fill the HTTP client's pool

Found by an independent tester of the clients (a model).

## Symptom

For 500 ms, connections that carried a write fell silent. About 95% of the client's writes were then `overloaded` for 5 minutes, although all replicas were ready.

## Cause

An attempt ended after 8 s, but its socket stayed busy. Probes have a socket of their own, so the replica stayed ready, and nothing closed the pool.

## Fix

The pool closes a socket whose request is no longer pending, once it has received nothing for 5 s.
Rejected by reasoning: closing it when the attempt ends. Each brief stall would then cost a TLS handshake for every request in flight.

## Cost

A scan of the busy sockets, at most every 100 ms. If all of a pool's sockets fall silent, new calls are still `overloaded` until those attempts end, after about 8 s.

## Tests

`HttpConnectionPoolTest.replacesOnlyTheSilentSocketOfAnAbandonedRequest` failed on the old code.
`silent_busy_sockets_fill_http_pool.py` passes: with a pool of 8, 315 writes were refused in the first 10 s, and none in the next 50 s.

## The probe before an upload

An independent tester of the clients (a model) found that the probe before a large request stayed pending indefinitely. Its silent socket was never closed, which blocked a pool of one.
That probe now expires after 4 s. `LargeMessageTest.lostProbeBeforeAnUploadExpires` failed on the old code, and the script is `silent_upload_probe_keeps_http_socket.py`.
The liveness probe had the same mistake: see HANG-76. Since HANG-74, the 5 s count from the request.
