# HANG-76: other connections' responses hide a silent first connection

Found by a developer (a model), by reading, while fixing HANG-73.

## Symptom

In simulated time, with two connections and a timeout of 5 s, the first connection fell silent and was not replaced while the second was busy.
After a lost probe, a busy client sent no further one, so it kept an outdated status. Neither was tried on real processes.

## Cause

The fix of HANG-18 exempted the first connection, which has the liveness probes. But any response of the replica ends a probe's silence, and the probe had no timeout of its own.

## Fix

The first connection is also closed after 8 s without a response to its attempts. A probe is repeated after 6 s if a later request on its link has been answered, as happens in an HTTP pool.

## Cost

Calls on that connection still wait or time out during those 8 s.

## Tests

`CallLifecycleTest.silentFirstConnectionIsReplacedWhileTheSecondResponds` and `lostProbeIsRepeatedWhileOtherRequestsAreAnswered` failed on the old code.
