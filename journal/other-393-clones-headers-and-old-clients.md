# OTHER-393: a flagged original, a damaged header, and clients that stop

**Found by** the tests that the table links to, and listed by a review (all models).

| Symptom | Cause | Suggested fix |
|---|---|---|
| A [clone](review-of-impossible-rows.md) that shares the runtime directory and runs ahead flags its stopped, intact original, which must rejoin | Both have one watermark. The original equals an old volume of a replica that has moved to another path, and that must be flagged | None known, other than a runtime directory for each. The test below contradicts that rule, unless clones get an identity of their own |
| A running replica does not rewrite a [damaged copy of a compressed segment's header](independent-test-data.md). Reads use the other copy | `FeedCompressor` checks each segment once for each start | Let the scrub queue the segment for compression again |
| The Java client of 30b2e9ac over HTTP [stops at any new operation](channels-and-tickets.md) in the feed | Its JSON parser does not know the operation | None without code only for old programs: replace the client |
| [`EventSource` stops for good](review-against-specifications.md) after a 503 or 504 | It reconnects only after a 200 | Answer 200 with an `end` event and a long `retry`. A proxy's 502 would still stop it |

**Tests.** `ExternalWatermarkTest.cloneThatRunsAheadDoesNotFlagItsIntactOriginal` and `FeedCompressionTest.runningReplicaRewritesADamagedCopyOfAHeader` were expected to fail. The two clients have no test.

## The damaged header was a wrong test

The cause in the table is wrong. `FeedScrubber` has always queued each segment for that check again, in its pass after a start and then daily. The test's clock stood still, so no pass was due; a damaged record would not have been found either.
The test now advances the clock by a day, damages either copy, and passes without a change to the product. Checking each segment again soon after its compression would pass the former test, but read the feed twice and find no later damage.

## The clone is impossible

Stop a replica, copy its directory to another path, run the copy until it has acknowledged a write, and start the first directory.
If the copy was a clone in a cluster of its own, the first directory is intact. If the replica had moved, it lacks an acknowledged write, and may be one of only three holders.
The directory and the watermark are equal in both runs. [Addresses do not separate them](review-of-impossible-rows.md), since a whole cluster can move. `ExternalWatermarkTest.directoryThatHasMovedExposesItsFormerCopy` has the calls of the expected failure, and the opposite assertion.

A watermark for each path was built. The clone's test then passed, and that test and `rejoinOfAWipedDiskExposesEveryEarlierDirectoryUnderAnyPath` failed: an outdated directory was not flagged. It was removed.
A clone needs its own `SUNLOG_RUNTIME_DIRECTORY`.
