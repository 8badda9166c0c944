# CRASH-27: one embedded query that throws stops replicas

Found by an independent tester of the clients (a model).

## Symptom

A malformed query stopped the caller's replica. With a cut link to the leader, it stopped 3 of 5 replicas.

## Cause

`QueryTask` let the exception reach the protocol thread, and the gateway resent the unanswered read to one proxy after another.

## Fix

Any `Throwable` of `executeQuery`, or a null result, becomes `Outcome.Refused`, which e15b2a44 decodes too. A lease holder sends no refusal to its neighbor, whose own round then fails the read.

Two other calls had the same mistake. An exception of `findConflict` now counts as a conflict. A holder whose `getQueryScope` throws leaves those reads to the gateway's round.

## Tests

All cases of `QueryFailureTest` failed before the fix. The script is `query_exception_stops_replicas.py`.

`ReadExecutorTest.exceptionOfDelegatedQueryStopsTheReplica` required the bug, and failed with the fix. Two tests replace it: a delegated query fails alone, and an exception of its sink still stops the replica.

## Cost

The exception reaches only the caller, without its stack trace. A replica that still runs e15b2a44 stops if it executes such a query, also as a proxy.
