# WRONG-23: a hold expires early after a peer connection times out

Found by an independent tester of histories (a model).

## Symptom

Without a clock fault, a seat was free up to 53 ms before its hold's `ttl_s` had passed.

## Cause

In a tick, a link event passed a later clock reading to the replica, and the tick then passed its own, older one. The capped clock ignored the backward step, and counted that interval again. It also times vote withholding and revocations.

## Fix

The tick reads the clocks after the transport's timeouts. `ReplicaTime` also keeps its instant if a reading is up to 100 ms older, so no host can cause this.

## Tests

`ReplicaTimeTest.outdatedReadingCountsNoTimeTwice`; it failed before the fix.

On real processes, `tools/reproductions/history/hold_expires_early_after_peer_timeout.py` passes.

## Cost

One more clock reading in each tick.
