# WRONG-450: a new client without a cluster id trusts the first endpoint that answers

Found by reasoning, by the model that fixed [WRONG-323](wrong-323-another-cluster-at-reused-address.md). It is what remained of that bug.

## Symptom and cause

A library client or a command starts without TLS and without a cluster id, while another cluster has one of its addresses. If that endpoint answers first, it gets the requests until a second endpoint has answered. Gateways always have an id.

## Fix

In both libraries, such a client sends no request until most endpoints have reported the same id. Endpoints that refuse the connection do not count, and after 1 s the silent ones do not either. A client with TLS or with an id does not wait.
In Java the router just has no ranking until then, so a request does no more work than before.

| Option | Why not |
|---|---|
| No wait, and stop at the first disagreement | That was the bug. Before the second answer, the input is the same as if the first were right, so every fix must wait |
| Two endpoints that agree | Faster, but two local clusters on consecutive ports usually share several addresses |
| A majority, without a limit | It stops a client that reaches one of two gateways, and `sunlog status` during an outage |
| A majority, or 1 s | Each command would take 1 s longer while most replicas are stopped |
| **A majority of the endpoints that have not failed, or 1 s** | Chosen. A minority that is down causes no timeout |

**Cost.** The first request of such a client waits for the status of its median endpoint instead of its nearest, and 1 s if half of them are silent. The TypeScript client asks the others only after the first has answered, which adds one round trip.

## What remains, and why no fix is possible

If none of its own endpoints answers in time, the client uses the other cluster. Its input is then that of a client whose own cluster has only that endpoint up, apart from a name that it does not know. Refusing both would end every use of one endpoint. `configuredIdNeverChanges` shows the remedy.
A [review](review-of-the-last-losses-and-replaced-tests.md) agrees, with two corrections.

## Tests

In `OtherClusterTest`, `newClientDoesNotUseAnotherClusterThatAnswersFirst` used to ask only the tracker whether the first endpoint is usable. It now runs the client, and counts the other cluster's requests. Three more `newClient...` tests bound the wait, and `retries.test.js` has two for TypeScript.
`newClientDoesNotUseAnotherClusterThatAloneAnswers` is expected to fail.
