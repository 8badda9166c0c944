# OTHER-35: cancelled feed streams keep their slots

Found by an independent tester of the clients (a model).

## Symptom

A client read the first page of 400 streams, one at a time, and cancelled each. About 100 were refused for "64 feed streams".

## Cause

An idle stream noticed its cancellation only when it sent the next barrier's page, a second later.

## Fix

A cancellation frees the slot at once, and wakes the stream's thread, which ends. The slot alone would not do: there are only 128 threads.

## Cost

Each cancellation wakes the other idle streams once. A thread that waits for its first barrier or for the disk still ends only afterwards.

## Tests

`FeedBoundsTest.cancelledIdleStreamsReleaseTheirSlots` failed on the old code. `cancelled_streams_keep_their_slots.py` passes.
