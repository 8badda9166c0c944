# HANG-47: a stopped event loop made its replica refuse large answers for ever

Found by an independent tester of the clients (a model). CRASH-2's fix caused it.

## Symptom

An embedding program stopped the executor of a `createSubmitter` with 100 answers of 1 MB pending. The idle replica then refused every answer of over 4 KiB.

## Cause

All channels share one bound on queued results, and a result left it only when its own loop delivered it.

## Fix

Every 2 s the protocol thread checks the channels that hold results. While the bound is exceeded, one that has begun no delivery since the last check loses its large results, which become unknown outcomes. Each request still gets one outcome if the loop resumes.

Releasing the bytes when the executor rejects a task was rejected by reasoning: `shutdownNow` drops an accepted task without a word, and a blocked loop rejects nothing.

## Tests

`ResultDispatcherTest.channelThatStopsDeliveringReleasesItsPartOfTheBound` and `channelThatDeliversSlowlyKeepsItsResults` call the new check, so they could not run on the old code. `stopped_loop_refuses_reads.py` showed the bug before, and passes.

## Cost

Large answers are refused for up to 4 s after such a stop.
