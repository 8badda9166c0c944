# Review of the new code against its specifications and libraries

A reviewer (a model) who wrote none of it read code that is newer than 30b2e9ac. It found four faults, and each has a test that failed before its fix. None loses a write of the cluster; one could leave an archive incomplete.

## Faults

| Fault | Cause | Fix and test |
|---|---|---|
| A load during a snapshot could report an intact event as damaged, and fail | [The lookups left the store's lock](opening-roofline.md). In that interval a load has the new catalog, but parts that still refer to the previous files. A failed read was retried only if the catalog had changed since. It takes a load that is descheduled until those files are deleted | `EventStore.fileGeneration` also rises after the last part has moved. `CatalogSwitchTest.loadThatStartsDuringTheSwitchOutlastsThePreviousFile` |
| A directory archive reported success for an object that it had not written | `Files.createDirectory` throws `FileAlreadyExistsException` for a dangling link, such as `chunks` on an unmounted volume. The catch for `Files.createLink` took that for an existing object, which a base accepts | The catch covers only the link. `S3ArchiveTest.writeThroughADanglingLinkFails` |
| One dropped connection during a download ended a whole restore | The SDK wraps a response transformer's `IOException` in `NonRetryableException` | `S3Store` throws `RetryableException`. `S3ProtocolTest.downloadThatEndsEarlyIsRepeated` |
| A long request line got 413, as in 30b2e9ac | RFC 9112, section 3, requires 414 | `test_bad_requests_are_invalid`, which had expected 413 |

The other way to fix the first was to look up all events before taking the lock. Events that are loaded meanwhile would need a second pass under it.

The lock's change had no test. `CatalogSwitchTest.commandsRunDuringEachLookupOfAResidentEvent` runs a command inside each lookup, and fails if `switchCatalog` holds the lock.

## What was read, and against what

| Code | Text | Checked by |
|---|---|---|
| `server/http` | The requirements on servers in RFC 9112, and those of RFC 9110 for validators, 304, `Vary`, `Expect`, 401 and 405 | About 50 raw requests to a replica, repeated at a gateway for leaks only. Conflicting and malformed lengths and codings get 400 and a close |
| Server-sent events | Excerpts of the HTML standard, 9.2 | The same requests, and 20 watchers in each of three short loads |
| `server/grpc` | gRPC's `PROTOCOL-HTTP2.md` | 15 cases from Node's `http2`: expired and maximal timeouts, truncated, doubled and compressed messages, windows of 0 and 7 bytes, no HPACK table. Then 160 calls with a reset after 0 to 70 ms |
| Netty's reference counts | | Paranoid leak detection on three replicas and three gateways through all of the above and 4,253 operations, followed by a collection and more calls: no report. Without TLS |
| TLS | | `openssl s_client`: the peer port takes only 1.3. The client ports refuse 1.1 and three CBC suites, gRPC negotiates `h2`, and HTTP refuses renegotiation |
| `S3Store`, the archiver and its reader | `sdk-core` 2.59.7's source, and Amazon's reference for `If-None-Match` | `S3ProtocolTest`: 412 and 403 instead of 100 Continue, 409, an empty page, a truncated body |
| `EventStore`, `SnapshotStore`, `IncomingSnapshot`, `TemporaryFile` | The contract of `StoredBytes` | Reading. A data file and its directory are synced before its manifest, and the directory again before a data file is deleted |
| CORS, OpenAPI, gzip, Zstandard, `CodecCompiler` and `RecordCodecs`, the TypeScript client, the Java client's seat streams | No text was opened; the reviewer's knowledge of them | Reading, one preflight, and six gzip bodies through Python's decoder. A count is bounded by the remaining input before its array is allocated |

The sources of the SDK's `s3` and `url-connection-client` and of `grpc-netty` were not available in their versions, so their behaviour was tested instead.

## Deviations that remain

| Deviation | Why it stays |
|---|---|
| `EventSource` stops for good after a 503 or 504 at the start | The manual says so. A proxy's 502 does the same, so a page needs its own retry. With 200 and an `end` event, refused browsers would return to an overloaded server every 2 s |
| After a 304, an HTTP cache returns the old body with its `index`, `staleness_ms` and `clock_token` | The states are current, and the tag is weak. A caller that dated such a token by the new request would lose the protection against a stopped clock. No client of the project has a cache, and the example page turns the browser's off |
| `If-Match` is ignored, although RFC 9110 requires its evaluation. Only the first line of `If-None-Match` and `Accept-Encoding` counts, and `*` selects no gzip | A read gets the full, correct body. A write's condition is in its fields |
| `Transfer-Encoding: gzip, chunked` is read as plain chunks instead of getting 501 | The framing is right, and a compressed body is invalid JSON |
| A unary call is not reset at its deadline once it has started | It is answered within 5 s, and the client enforces the deadline |
| A 403 for an object of 1 MiB or more has no message | The JDK's client drops a body that comes instead of 100 Continue. Without `Expect`, an early 412 could look like a broken connection at every retry |

## The fixes of LOSS-210 and LOSS-220

**[LOSS-210](loss-210-retention-during-replay.md): no fault found,** by reading. A learner's heartbeat repeats the watermark of its first start, which can be far below its log, so the fix seemed to miss a learner.
But `PeerFeeds.listDemands` uses the same index, so the smaller replicas evict nothing after it, and no gap opens before the learner's records.

**[LOSS-220](one-external-watermark.md): the fix holds on real processes.** `test_volume_snapshot_and_corrupt_first_watermark_slot` and its twin roll back the last write and corrupt one slot.
Without the second copy, one of them reads a sold seat as free. Their first version used a torn last frame, and passed without the fix too.

## Wrong guesses

- A truncated download would pass for a corrupt object. The JDK throws "Premature EOF".
- A 412 instead of 100 Continue would become an `IOException`, and block a resent segment for ever. The SDK keeps the status.
- `staleness_ms` would follow `states` in the JSON, and break the cached gzip block. Fields are written in the order of their declaration.

## Not read

The inventory's rules and codecs, the order index, the controller, the feed's key index, `LogFollower` and `FeedTail`, the Java client's dispatcher, the event loops in `server/network`, and the peers' transport.
RFC 9111 and 9113 were not compared sentence by sentence. Nothing ran against Amazon's S3, a browser or a proxy.
