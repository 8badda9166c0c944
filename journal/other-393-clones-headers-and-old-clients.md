# OTHER-393: a flagged original, a damaged header, and clients that stop

**Open.** No fix has been attempted. **Found by** the tests that the table links to, and listed by a review (all models).

| Symptom | Cause | Suggested fix |
|---|---|---|
| A [clone](review-of-impossible-rows.md) that shares the runtime directory and runs ahead flags its stopped, intact original, which must rejoin | Both have one watermark. The original equals an old volume of a replica that has moved to another path, and that must be flagged | None known, other than a runtime directory for each. The test below contradicts that rule, unless clones get an identity of their own |
| A running replica does not rewrite a [damaged copy of a compressed segment's header](independent-test-data.md). Reads use the other copy | `FeedCompressor` checks each segment once for each start | Let the scrub queue the segment for compression again |
| The Java client of 30b2e9ac over HTTP [stops at any new operation](channels-and-tickets.md) in the feed | Its JSON parser does not know the operation | None without code only for old programs: replace the client |
| [`EventSource` stops for good](review-against-specifications.md) after a 503 or 504 | It reconnects only after a 200 | Answer 200 with an `end` event and a long `retry`. A proxy's 502 would still stop it |

**Tests.** `ExternalWatermarkTest.cloneThatRunsAheadDoesNotFlagItsIntactOriginal` and `FeedCompressionTest.runningReplicaRewritesADamagedCopyOfAHeader` are expected to fail. The two clients have no test.
