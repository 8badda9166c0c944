# OTHER-264: a restore's results were dropped together

A review by a model found it. At the byte limit, the session table drops the results in the oldest eighth of the indexes from its oldest result to the present one.
After an archive's restore that span includes the skipped range of at least 2^38 indexes, so its first eighth had every restored result.

The span is now the restored results' plus the present range's. An eighth of the restored span alone was the first idea. It frees ever less as the restored results dwindle,
so about a hundred passes over all sessions would follow each other. With the sum, at most about eight do once the present range dominates.

The rule is replicated, so it applies from protocol 5 on, and earlier entries replay as before.

Tests: `SessionTableTest.byteLimitDropsOnlyTheOldestResultsOfARestore`, which was expected to fail, and `protocol4DropsAllResultsOfARestore`.
