# WRONG-479: `--to-time` restored later sales after clocks stepped back

Found by an independent tester (a model), on real processes with a library that offsets each replica's wall clock. 0.1.0 has the same symptom.

## How it showed

The replicas' clocks were an hour slow for 12 s, and the writer's was right. A time just before that period restored all four of its sales, with exit code 0. It happened with and without a recovery.

## Cause

A checkpoint's time is the lower of the source's and the writer's clock. [WRONG-327](wrong-327-archive-future-wall-time.md)'s search also uses it as an upper bound. When it stepped back with the leader's clock, the last right entry seemed to be ahead, and the slow ones right.

## Fix

If the lower clock falls over 5 s behind the last checkpoint plus the monotonic time since, the writer stores that sum, but at most the higher clock.

Two options were rejected by reasoning:

- The median of the three at every checkpoint would follow a writer whose oscillator drifts ahead.
- A reader that compares neighboring checkpoints cannot tell a step back from the correction of fast clocks, and fails if the source steps some seconds before the leader.

## What remains

If the leader's, the source's and the writer's clocks all step back, that counts as a correction, and `--to-time` goes by the new time. So it does in segments that are already written.
If both clocks of the checkpoints were fast and only one is corrected, the checkpoints stay fast until the other is, and times in that period are refused. Only the step of all three clocks was reproduced; the rest is from reading.

## Tests

`TimeSearchTest.timesAreExactIfAClockOfTheCheckpointsStepsBackWithTheLeaders`.

`TimeSearchTest.timeBeforeAllClocksStepBackRestoresNoLaterEntry` reproduces the step of all three clocks, and is expected to fail. Segments of 0.1.0 have no test.
