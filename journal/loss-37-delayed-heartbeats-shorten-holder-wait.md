# LOSS-37: delayed heartbeats and a clock jump shorten the wait for holders

A simulator campaign at 1872af90 failed with `INVALID_PROMOTION` for three seeds, which a developer (a model) traced. Two show this bug. No run showed a lost write, and none was repeated on real processes.

## Cause

`VerificationClock` equates a peer's first heartbeat with the time of its processing, and adds the intervals between the later ones. A backlog of heartbeats therefore counts time that the capped clock has already counted.
Only the local monotonic clocks limit that error, so a forward jump of both admits it.

| Seed | Start | Jump of both clocks | Time counted as a stall | Promotion with `e - 1` reliable peers |
|---|---|---|---|---|
| 40020854 | 9.071 s | 1.976 s | 1.977 s, from one backlog | After 2.53 s instead of 4 s |
| 40022198 | 5.000 s | 2.108 s | 0.817 s, and 0.469 s from the last heartbeat | After 3.06 s |

After a rollback without evidence, a holder that returns within 4 s can therefore be too late. `WithholdingTimeout` uses the same class, and was not examined.

## Fix

The clock now counts only the sum of a peer's intervals, without the local time at its first heartbeat. That can prolong elections with stalled voters (HANG-24), although `CpuStarvationTest` still passes.

`VerificationClockTest.delayedHeartbeatsDoNotConfirmALocalClockJump` failed before the fix.

## Seed 40010924 is a false alarm

region1-1 is wiped at index 146 of term 3, and runs as a flagged learner without a rejoin. Its volume then returns to a state from before the wipe, whose mark outside the volume still names that index and term.
The replica is flagged, fetches the log through index 276 of term 5, and repairs the rollback at 15.8 s. Three reliable peers of four report no better position, and no peer knows a later mark than the restored one.

`DiskMonitor` dropped the original directory's state at a start that followed a flagged one, so it accepted no repair. It now keeps that state from a wipe until the rejoin.
Seed 40033337 has the same sequence: a wipe at 10.6 s, no rejoin, and a rollback at 12.1 s.
