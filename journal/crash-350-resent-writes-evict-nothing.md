# CRASH-350: resent writes load their events and evict none

Found by an independent tester of storage at its limits (a model).

## Symptom
A client resent 1,000 orders for events that were on disk. Every replica ended with `OutOfMemoryError`, and again at each restart, because the duplicates were in the log.
A kill of the leader caused the resends, and so did loads that outlasted an attempt's 5 s.

## Cause
An entry loads each command's events before the session decides whether the command runs. Only `Inventory.apply` evicted, and a duplicate, a reused sequence or an expired session never reaches it.
The eviction that follows a load was queued behind the running task, which has up to 4,096 indexes.
`refreshResult` had the same mistake: it loaded the event of each hold of a resent transaction, also in an offline replay.

## Fix
`ExecutionState` evicts after every command that does not execute, and `Inventory` after each refreshed hold. heap-account.md has the bound that this is a part of.

A duplicate still loads its event, although only one with a hold needs it. Asking the session first would add a second lookup to every write of a cold event.

## Tests
All five cases of `ResentWritesTest` failed before the fix.
