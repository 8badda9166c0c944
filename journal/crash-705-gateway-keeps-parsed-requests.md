# CRASH-705: 28 invalid requests of 300 kB ended a gateway

Found by an independent tester of the clients (a model), on real processes with a heap of 256 MiB.

**Symptom.** 28 callers each send a `CreateEvent` with 99,000 empty rows, and the gateway ends with `OutOfMemoryError` after about 20 s. With the replicas down, 12 callers that reset and resend are enough. A replica survives the same.

**Causes.**

- The gateway charged 4 times a request's encoded size, 0.8 MB, and kept its 7 MB of objects until the response.
- A closed connection releases its charges, but its requests stay in the upstream client for up to 5 s.

**Fix.** The charge covers the objects, by the estimate that already bounds the parser. Requests of over 4 KiB also count against a second sum, of the client memory's size, until the upstream client has ended them. Small requests never touch that shared sum.

Validating each write at the gateway would refuse this request, but not a valid map with as many objects, and a gateway would then need the cluster's version.

**Cost.** A gateway encodes each write once more for the estimate. The largest valid seat map is charged up to 20 MiB, of the 24 MiB that a heap of 256 MiB admits.

**Test.** `RequestForwarderTest.pendingRequestsFitTheMemoryLimitByTheirObjects`.
