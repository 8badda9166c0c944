# An OpenAPI document and a TypeScript client

## The problem

A new user's storefront was in Node. The only JavaScript was the checkout example's own gRPC wrapper, without sessions, the feed or the
seat stream, and there was no machine-readable description of the HTTP API. Ten operations were being added at the same time, so
anything written by hand for each operation would have been out of date at once.

## Where the document comes from

| Option | Verdict |
|---|---|
| A `protoc` OpenAPI plugin with `google.api.http` annotations | Not built. It describes protobuf's JSON mapping. Ours differs: results are flattened, 64-bit integers are numbers, enum values are one word, a `SeatList` is an array |
| Routes and results as options in the `.proto` files | Not built. It would also replace the Java client's route table, and is the better end state. It rewrites two tables that three other changes were editing |
| A committed document, and a test that compares it | Not built. Every change of a comment would fail the build until someone regenerates it |
| Derive it in the server from the descriptors and the route table | Chosen |

Every request's comment already ended in `Result: X.`, so that became the link from an operation to its result; a missing or wrong one fails a test.
Generated Java classes have no comments, so the build adds a descriptor set with source information.
Transactions, channels, access codes, transfers and check-in then reached the document and the client with no code for any operation.
Transactions needed two general additions: the name of a nested result, and the feed's version.

The document has 221 KB. The first request took 0.96 s on two cores that 15 processes shared, and later ones 19 ms, so it is generated once, on a thread of its own.

Two rules are conventions, since proto3 cannot state them: `event_id` and `buyer` are required in a request, and a result's first field is never empty if it is an id.
The tests check real responses against a stricter copy that forbids unknown fields.

A wrong step: the descriptor set was first written to `target/classes`. The plugin cleans its output directories, so it deleted the module's classes in every build.

## The client

| Choice | Reason |
|---|---|
| HTTP, not gRPC | No dependencies, and the types are exactly the documented JSON. The cost is one connection for each request in flight |
| `node:http`, not `fetch` | `fetch` takes a certificate authority only through another package. Their speed was not compared |
| Endpoints in the caller's order | The example's wrapper stayed with the last replica that answered, so one election could move it to another continent for good. This one returns after `/readyz` succeeds. It does not measure round trips as the Java client does |
| No `first_unanswered_sequence` | An unknown write may be resent at any later time. The server bounds the results that it keeps anyway |
| NaN is refused | JSON turns it into `null`, which the server reads as absent: `expected_index: NaN` would be an unconditional append |

## Measurements

One replica on loopback, which shared two cores with the client and other work; one run, so indicative only. Milliseconds:

| Operation | Median | p99 |
|---|---|---|
| `getSeat`; a range of 100,000 | 0.59; 2.1 | 2.2; 10.4 |
| `createOrder` of 1; of 1,000 seats | 1.2; 1.5 | 9.4; 7.2 |
| A transaction of 100 orders | 3.6 | 10.7 |
| A conditional append of 100 bytes; of 64 KiB | 1.0; 3.8 | 8.0; 12.0 |

16,000 concurrent appends completed at 4,400 a second, with 215 µs of the client's CPU time each.
The tests also passed once on nine replicas with `paired.yaml`'s delays, and the client worked with TLS and each kind of refused token.
Besides the test's generator, OpenAPI Generator 7.27 found no issue in the document, and its `typescript-fetch` client bought two seats.

### The operations for baskets, groups and presales

`scripts/time-operations.js`, one run of 40 calls each, on three replicas without delays that shared four busy cores with the client. Large is 1,000 seats or codes, a channel of 50,000 seats, 100 writes or orders, or 64 KiB.

| Median; maximum, ms | Small | Large |
|---|---|---|
| `createGroup` | 3.8; 8.9 | 4.8; 10.9 |
| `updateGroup` | 4.0; 10.8 | 2.7; 12.9 |
| `createEvent` | 4.1; 10.7 | 4.1; 13.9 |
| `updateEvent` | 4.4; 18.3 | 3.6; 18.1 |
| `getGroup` | 3.4; 8.9 | 2.0; 5.3 |
| `setChannel` | 4.0; 13.7 | 4.4; 14.2 |
| `setAccessCodes` | 4.8; 14.4 | 5.2; 16.1 |
| `listChannels` | 2.9; 7.9 | 2.6; 11.0 |
| `listAccessCodes` | 2.7; 9.5 | 3.5; 12.4 |
| `createHold` | 4.7; 14.3 | 3.3; 11.0 |
| `purchaseHold` | 4.8; 13.9 | 4.7; 11.7 |
| `transferOrder` | 5.9; 12.6 | 5.2; 17.9 |
| `checkIn` | 4.7; 12.3 | 4.7; 11.7 |
| `executeTransaction` | 5.8; 16.7 | 7.8; 18.9 |
| `listBuyerOrders` | 3.4; 7.9 | 4.8; 13.7 |
| `appendRecord` | 4.7; 11.4 | 6.9; 13.7 |
| `readLog` | 12.0; 26.3 | 13.5; 22.9 |
| `deleteEvent` | 4.4; 10.0 | 4.2; 13.3 |
| `deleteGroup` | 3.8; 12.1 | 2.9; 8.7 |

No size matters beside the round trip and the fsyncs. The worst gap is the read of a record directly after its append, at three times the other reads; it was not traced.
