# WRONG-450: a new client without a cluster id trusts the first endpoint that answers

Found by reasoning, by the model that fixed [WRONG-323](wrong-323-another-cluster-at-reused-address.md). It is what remains of that bug, and is open.

## Symptom and cause

A library client or a command starts without TLS and without a cluster id, while another cluster has one of its addresses. If that endpoint answers first, it gets the requests until a second endpoint has answered. Gateways always have an id.

## Why it is open

With one endpoint, or only that one reachable, the client's input is the same as if the other cluster were the intended one.
With more, a wait for a majority would end it, but adds the round trips to a second region to every command, and stops a client that reaches only one of two gateways. A bounded wait only narrows it. Neither was built.

## Test

`OtherClusterTest.newClientDoesNotUseAnotherClusterThatAnswersFirst` is expected to fail. `configuredIdNeverChanges` shows the remedy.
