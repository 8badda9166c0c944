# SECURITY-344: costly requests counted like cheap ones

An independent stress tester (a model) listed these as leads, and a review of this journal added the last two. The first four were reproduced on 0.1.0's processes; cpu-budgets-at-the-edge.md has the figures.

| Part | Cause | Fix | Test in `FloodTest` |
|---|---|---|---|
| Seat maps of 24,000 rows | A token's rate counted 20 to 90 ms of work as one request | The token's CPU budget | `exhaustedTokenIsRefusedOnlyCostlyRequests` |
| gzip messages that expand to 4 MB | They were expanded and scanned before the rate check | The same | That, and `compressedCallsOfARateLimitedTokenPauseTheirConnection` |
| JSON bodies of 1 MiB | They were parsed before the role and rate checks | The same | The first |
| The OpenAPI document | 128 pipelined responses were charged at once, without a capacity check | A connection starts one public resource at a time | `pipelinedPublicDocumentsAreChargedOneAtATime` |
| Incomplete unary calls | Only memory pressure ended them | `DEADLINE_EXCEEDED` after 5 minutes without a frame, as for HTTP | `incompleteRequestsEndAfterFiveMinutesWithoutAFrame`, which is also its reproduction |

## Access codes
They stay stored as given, and that breaks no promise. The manual says so, and promises that `ListAccessCodes` and the change feed return them, to the roles from `feed` up. A digest would end both.
It would also protect little: a code is short enough to type, and the data directory that holds it also holds buyers and payment references, which the security page lists as not encrypted.
