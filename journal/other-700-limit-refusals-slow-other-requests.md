# OTHER-700: refused writes to events on disk made a gateway refuse a sale

Found by an independent tester of the clients (a model), on real processes, without a fault.

**Symptom.** A job of 40 threads orders from 80 old events through a gateway. That gateway answered 30 of 221 and 19 of 221 requests of a small resident sale with `overloaded`. At the replica itself none of 452 was refused.

**Cause.** The limit on [writes to events on disk](hang-373-cold-writes-delay-a-sale.md) answered with the same `overloaded` as a general overload. The Java client, which a gateway uses too, then shrank its window for all requests, and the job's retries emptied the one retry budget.

| Option | Result |
|---|---|
| A window for each event, in the client | It needs no mark. But in a general overload each rarely used event would bypass the window, and a small hash table makes a quarter of the sales collide with a job's 80 events. Rejected by reasoning |
| A new reason, or a new field | Clients that follow the manual know only four reasons, and a field is an addition to the API |
| **A fixed end of the message** | Chosen. It passes unchanged through HTTP, gRPC and gateways. `LimitRefusal` defines it for the server and the client |

**Fix.** Such a refusal leaves the window alone, and its retries have a budget of their own, so retries can now add up to 40% instead of 20%. The replica's outcome is `LIMITED`, which metrics count as `overloaded`. A token's CPU budget for costly work had the same mistake.

**Test.** `RequestIsolationTest.refusalsOfOneKindOfRequestDoNotLimitTheOthers`.
