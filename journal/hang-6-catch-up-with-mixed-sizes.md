# HANG-6: a catch-up fell behind if entry sizes were mixed

## Found by
An independent tester of histories (a model).

## Symptom
Restarted replicas fetched 25 entries a second while the log grew by 80.

## Cause
The size of a range was estimated from the last chunk alone. Each shortened response discarded all pipelined ones, and the pacer kept the charge for bytes that never came.

## Fix
Later chunks wait in a buffer of 8 MiB, and only the gap is requested again. The estimate is a decaying mean, and the pacer offsets an overcharge against the next excess.

## Attempts
One version kept a buffered chunk for ever if an append closed the gap before it. Seed 424 of the campaign found that before it landed.

## Cost
Up to 8 MiB of heap, plus one chunk, during a catch-up.

## Test
`CatchUpProgressTest.restartedRegionCatchesUpWithEntriesOfMixedSizes`. Its case with 5 large records a second failed before the fix.

## Rerun
Both replicas were ready 11 s after their restart. It was 45 s or more before.
