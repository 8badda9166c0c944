# OTHER-49: a timeout on the termination future ends retries, and a listener's Error stops the node

Both are leads that an independent tester of the clients (a model) found by reading.

## Symptom

After `orTimeout` or `cancel` on `getTerminationFuture()`, sessions took the node as stopped and retried nothing. An `Error` from a feed listener stopped the node, although a listener that throws is only to be removed.

## Cause

The node returned its own future, and caught only `RuntimeException`.

## Fix

The node publishes a second future, and replaces it once a caller has completed it. A copy for each call would leak in programs that poll. A listener is removed for any `Throwable`.

## Tests

`StoppedNodeTest.cancelledTerminationFutureDoesNotMarkTheNodeAsStopped` and `errorOfAFeedListenerDoesNotStopTheNode` failed before the fix.

## Cost

None.

## Follow-up

An independent tester of the feed and client fixes (a model) showed that one caller's `orTimeout` still failed the future that an earlier caller held. `TerminationFuture` replaces the second future: it ignores `cancel`, `complete` and `completeExceptionally`, and a timeout applies to a copy. So a program must use the future that `orTimeout` returns. That fix missed `completeAsync`, which now applies to a copy too, and the `obtrude` methods, which are now ignored.

`TerminationFutureTest` failed before this fix. The script is `termination_future_is_shared.py`.
