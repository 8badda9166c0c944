# SECURITY-7: incomplete TLS input is outside the memory budget

Found by an independent tester of the server's fixes (a model).

## Symptom

9,452 connections without a token each sent an incomplete ClientHello and an incomplete record. A replica sized for a container of 1 GiB grew to 1,225 MiB.

## Cause

The budget covered the HTTP and HTTP/2 decoders, but not the TLS engine, which keeps about 60 KiB of native memory for such a connection.

## Fix

`TlsMeter` charges each client connection, on both listeners:

- 32 KiB and the received bytes, until the handshake ends. The 32 KiB are an estimate, since the engine reports no sizes.
- The declared length of an incomplete record, also after the handshake.

When memory is short, the budget closes connections without a token first. That would include every healthy client in its handshake, so handshakes are exempt until they stall or together hold an eighth of the budget.
A fixed cap on handshakes was rejected: it would close clients that reconnect together while memory is free.

## Tests

Five of the six cases of `TlsMemoryBoundTest` failed on the old code, which confirms the bug for gRPC. The sixth checks that complete records leave no charge.

On real processes, `tools/reproductions/limits/partial_tls_input_is_not_charged.py` passes with peaks of 740 MiB for HTTP and 685 MiB for gRPC. No run had an enforced container limit.

## Cost

If more clients are in a handshake than half of the budget holds (about 1,400 at a heap of 720 MiB), some are closed and must reconnect. The effect on speed was not measured.
The native memory of an established, idle TLS connection is still bounded only by the connection cap.
