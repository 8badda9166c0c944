# SECURITY-340: four connections without a token stopped a replica's sales

Found by an independent stress tester (a model).

## Symptom
Four gRPC connections sent calls of an unknown method. Sales at that replica fell to 0, and it logged 25 to 45 MB a second. Refused calls, health watches and resets did much the same.
Two more ways showed during the fix: health checks with a malformed message logged 60 MB a second, and pipelined HTTP requests left 1% of the sales.

## Cause
Only a connection's memory was charged. Its frames and refusals took the event loop's time without a limit, and gRPC logs a stack trace for each stream that it fails.

## Fix
- All connections without a token share a tenth of a core, and are paused beyond it (cpu-budgets-at-the-edge.md).
- A read with over 128 requests before a token is the connection's last.
- gRPC's and Netty's loggers, and our two that report a failed connection, each write at most 10 lines a minute. A filter for the one known message would have missed the malformed health check.

A flood of TLS handshakes is still not limited, as the security page says.

## Tests
`FloodTest`, `CpuBudgetTest` and `ConnectionLogFilterTest`.
