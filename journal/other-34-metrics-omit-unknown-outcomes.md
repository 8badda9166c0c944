# OTHER-34: the metrics omitted `unknown` outcomes

## Found by
An independent tester of the clients (a model).

## Symptom
Refusals for a token's rate were in no counter. Expired sessions, and answers that were refused for their size, counted as completed.

## Cause
The gateway counted a batch by its first result, before the dispatcher or the server replaced any. The server did not count its own refusals.

## Fix
Each outcome is counted at its delivery. The server reports its refusals and the answers that it discards. Requests that it refuses unparsed count only in `unknown_outcomes_total`.

## Attempts
Subtracting replaced answers was rejected on paper, as a counter must not fall. Refusals for a rate do not count as demand, so that a throttled token cannot move the leader.

## Cost
One more lock acquisition for each delivery. The heartbeat's latency sums give each completed request the mean latency of its interval. `SunlogUnknownOutcomes` now includes `session_expired`.

## Test
`OutcomeCountTest`, `MonitoringTest.writeOfAnExpiredSessionCountsAsFailed` and `RequestAdmissionTest.refusalsForTheRateAreCounted`.

## Rerun
All three cases of `metrics_omit_unknown_outcomes.py` pass, with exact counts.

## Feed reads and backups
The gateway sees only their read barrier, so the failures before and after it were in no counter. `ServiceFailures` now adds them to `unknown_outcomes_total`, as for operators' requests.
A page that an open stream retries for lack of memory does not count, as no client sees it. A backup whose client disconnects counts as a timeout.
Two cases of `FeedFailureCountTest` failed before, and the third checks that a failed barrier is not counted twice. There is no script for real processes.
