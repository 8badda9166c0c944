# HANG-23: large reads pause other clients' writes

Found by an earlier review (a model), and shown on real processes by an independent tester of limits (a model).

## Symptom

500 seat map reads delayed another client's writes by up to 4.6 s.

## Cause

A client loop encoded up to 64 MiB of results in one task, in the order of arrival. Netty runs at least 64 tasks before it polls again, so yielding alone would not have helped.

## Fix

A delivery yields after 10 ms, and the loop polls its sockets after 10 ms of tasks. Answers above 4 KiB have their own queue, which follows the other results but advances in every delivery.

## Tests

`ClientLoopTest.readsItsSocketsBetweenSlowTasks` and `ResultDispatcherTest.largeAnswersNeitherDelayNorDisplaceSmallOnes` failed on the old code.

On real processes, `large_reads_pause.py` passes: the slowest write took 0.46 s. About 310 of each 500 reads were `overloaded`.

## Cost

One clock reading for each result and task; not measured.
