# OTHER-15: repeated query fields, and routes without a rate

Found by an independent tester of limits (a model), and by an independent tester of the box office (a model).

## Symptom

`?from=0&from=5` was accepted. `/metrics`, `/v1/dashboard` and `StreamBackup` ignored `requests_per_second`.

## Cause

The test for a repetition used `hasField`, which is false for a default value. Only a `Request` was counted toward the rate.

## Fix

A query name with several values is `invalid`, and so is a default value that contradicts the path. The three routes, and each reflection call, count toward the rate.

## Tests

`RequestAdmissionTest.repeatedQueryFieldIsInvalid` (4 of its 5 cases), `monitoringCountsTowardTheRate` and `backupsCountTowardTheRate` failed on the old code.

On real processes, `repeated_query_field.py` and `small_guard_gaps.py` pass.

## Cost

A monitoring token's rate must cover its scrapes and dashboards.
