# OTHER-3: `CreateClient` ignores the retry budget

Found by an independent tester of the clients (a model).

## Symptom

2,000 calls became 360,000 requests.

## Cause

When the internal call ended as `overloaded`, the session started a new one at once, which also earned budget.

## Fix

That outcome ends the waiting calls as `overloaded`.

## Tests

`CallLifecycleTest.requestsForClientIdsStayWithinTheRetryBudget`; it failed before the fix.

On real processes, `client_id_requests_ignore_retry_budget.py` passes.

## Cost

None.
