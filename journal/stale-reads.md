# Reads with `max_staleness_ms`

## The problem
Without a quorum every read was `unknown`, so no seat map could be shown in an outage, although each replica had one.

## What bounds the age
The state must have every entry that was committed at a known time.

| Evidence | Verdict |
|---|---|
| The leader's last heartbeat or append | Wrong: a deposed leader sends them too |
| Any completed read | Wrong: a regional read covers only its scope, a quorum read skips entries that do not conflict with it, and a lease read relies on its caller's clock. A proxied read shows nothing about the local state |
| A hook in each of the three rules of `ReadCoordinator` | Correct, but it repeats the waits of `ReadExecutor` |
| **A barrier that the replica adds to its own next round** | Chosen. It has the global scope and no caller time, and is answered only once its index is applied. No rule changed |

An idle replica would have no evidence when an outage begins, so it starts a barrier every second while it hears a leader. Stale reads ask for one at a quarter of their bound.
The simulator starts them only in the profile `stale-reads`, so the other profiles' seeds and idle periods are as before.

The age is measured on the lease clock, which counts a suspension, and is divided by 0.9 for a slow oscillator. A clock that stops breaks the bound, and that profile stops none.

## A wrong guess
The first version admitted stale reads with the gateway's credits. After 5 s without a leader the limit is 1,024, and requests that wait for a leader hold all of them, so stale reads were refused in exactly the outage that they are for.
They now have a bound of their own (`StaleReadLimit`), and count neither for the credit limit nor for the controller's demand.

`ReadStrategy` has no constant for them: it is on the wire and sizes arrays in heartbeats. The API adds the name.

## Checking
A stale read must be linearizable if it counts as invoked `staleness_ms` earlier. The checker moves the invocation and needs no other rule, besides comparing that field with the bound.
400 seeds of the profile passed. Two planted bugs count an unanswered barrier, and ignore the bound.

## HTTP
The entity tag is a hash of the states and not the index, which changes with every write to any event. The compressed states are cached by that tag, and the rest of the JSON is a stored block.
60,000 seats took 6 to 7 ms with curl as a compressed stale read, and 42 to 45 ms as a linearizable one over a 32 ms round trip, on a busy machine.
