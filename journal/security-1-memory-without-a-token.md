# SECURITY-1: a caller without a token stops a replica

Found by an independent tester of limits (a model).

## Symptom

397 `Health/Watch` calls with names of 4 MB exhausted a heap of 1.5 GiB. So did 1,500 incomplete bodies on `GET /livez`.

## Cause

The health service had the API's message limit, and keeps each watched name. HTTP buffered the body of a public resource. Nothing bounded the sum of incomplete requests.

## Fix

- A health or reflection message has at most 1 KiB. The first is refused at its length prefix, and a compressed one after 1 KiB of output.
- The body of a public resource is discarded.
- Heads, bodies, open calls and incomplete frames are charged to the budget of crash-2-one-memory-budget.md. Connections without a token are among the first that it closes.
- A request of 4 MiB of empty messages would have taken over 100 MiB once parsed, before its role was checked. `ParsedSizeLimit` and a count of JSON containers refuse it first.

gRPC's API shows no incomplete message, so `GrpcConnection` decorates Netty's frame listener.

## Tests

`ClientMemoryBoundTest`: `healthServiceRetainsNoLongName`, `incompleteBodiesBeyondTheBudgetAreRefused` and `requestOfMillionsOfEmptyMessagesIsRefusedUnparsed` failed on the old code. `bodiesOfHealthChecksTakeNoMemory` passes there too, since the test's heap is large.
The test of incomplete frames first passed for a wrong reason: it synchronized with pings, for which gRPC closes a connection. It now checks the peak too.

On real processes, `health_watch_heap.py` and `partial_http_bodies.py` pass.

## Cost

One more copy of each received gRPC frame; not measured. A unary request runs when its message is complete, without waiting for the half-close.
