# HANG-893: on a slow link, the TypeScript client never finished a large write

An independent tester of the clients (a model) suspected it from [HANG-803](hang-803-typescript-copies-share-a-slow-link.md). It was reproduced with a real replica behind a proxy.

**Symptom.** With three endpoints and an uplink of 1.5 Mbit/s, a `createEvent` of 770 kB was `timeout` after 40 s. With one endpoint, its answer, a validation error, came in 4.3 s.

**Cause.** Each second the router sent a copy to the next endpoint. The copies shared the link, and each was cancelled after 8 s.

**Fix.** `UploadProbe` sends a status request each second beside a request of over 32 kB. While those are answered, the request is neither copied nor cancelled, for 1 s for each 32 kB and at most half of the remaining timeout. The same call now has its answer in 4.7 s.

| Option | Why not, by reasoning |
|---|---|
| Count the sent bytes | Node.js reports only that the kernel has taken them, and its buffer can hold the whole request |
| A delay in proportion to the size, without probes | A large write would stay at a dead endpoint for many seconds |
| Probes without a limit | One silent connection would hold the call until its timeout |

**Cost.** One status request at a time for each endpoint with large requests. An endpoint that fails during an upload is left after up to 3 s instead of 1 s, and one that answers only the probes after up to half of the timeout.

**Tests.** In `retries.test.js`: "a large request that takes 10 s to upload is neither copied nor cancelled", and the one after it.
