# HANG-803: on a slow link, the TypeScript client never got a large page

Found by an independent tester of the clients (a model), on real processes.

**Symptom.** With three endpoints and a downlink of 5 Mbit/s, `followLog` threw `timeout` after 40 s. With one endpoint, the same page of 2.8 MB arrived in 4.8 s.

**Cause.** The router ignored an attempt's progress. Each second it sent a copy to the next endpoint, so the responses shared the link, and it cancelled each after 8 s.

**Fix.** No copy is sent while a response has had bytes in the last second, at a mean rate that ends it within the timeout (`ResponseProgress`). The 8 s count from the last bytes. The tester's page now arrives in 4.6 s.

Counting any byte as progress would be simpler. But one endpoint with a slow link would then hold a call until its timeout, which today leaves it after 1 s. A response without a content length does count so.
A large request on a slow uplink was still copied: Node.js reports only that the kernel has taken its bytes. See [HANG-893](hang-893-typescript-copies-share-a-slow-uplink.md).

**Tests.** In `retries.test.js`: "a response that takes 10 s to arrive is neither requested again nor cancelled", and the one after it.
