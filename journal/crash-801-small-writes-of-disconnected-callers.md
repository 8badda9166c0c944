# CRASH-801: small writes of disconnected callers ended a gateway

Found by an independent tester of the clients (a model), on real processes.

**Symptom.** With no replica reachable, four jobs each send 1,500 orders of 600 bytes, disconnect and repeat. A gateway with 256 MiB has 190,000 pending requests, and ends with `OutOfMemoryError`, in 3 of 4 runs.

**Cause.** [CRASH-705's fix](crash-705-gateway-keeps-parsed-requests.md) counted only requests above 4 KiB after their connection closed. It assumed that the limit of 200,000 calls for each event loop bounds the others, but that is up to 800 MB, whatever the heap.

| Option | Result |
|---|---|
| Derive the limit on calls from the heap | It must assume 4 KiB for each call, so one busy connection at a gateway of 1 GiB would get only 16,000 pending reads |
| One sum for all requests | A few large writes of disconnected callers would refuse all reads, which CRASH-705's test forbids |
| **A second sum, for the small requests** | Chosen, in `PendingRequestBudget`. Connected callers never reach it, as their accounts admit three quarters of its size |

**Cost.** Two atomic operations on a shared counter for each request, which were not timed. In an outage, disconnected callers can fill the sum for up to 5 s, and others are then `overloaded`.

**Test.** `RequestForwarderTest.smallWritesOfDisconnectedCallersFitTheMemoryLimit`.

## OTHER-804: the fix refused probes

The same tester found that a full sum also refused status requests, 45 of 240, which the Java client takes for an unreachable gateway. The gateway answers those itself, so they now take nothing from the sum.
The test is `probeIsAdmittedWhileThePendingRequestsAreAtTheirLimit`.
