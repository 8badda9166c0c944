# HANG-37: a successor with a slow uplink stayed the leader

## Found by
An independent tester of the liveness fixes (a model). The fix of [HANG-4](hang-4-leader-behind-slow-link.md) caused it.

## Symptom
One follower's slow uplink made two healthy leaders hand off. The third leader's uplink could not carry the load, and writes stopped for up to 34 s.

## Cause
Both predecessors counted as slow. `LinkHealth` took that as proof that no replica carries the load, although they had committed in time.

## Fix
Open. A candidate fix was written, but not tested in time: a leader that took over by a handoff, and whose commits wait for a backlog, leaves however many peers count as slow. A handoff needs a target
that is in sync, so the predecessor's links were keeping up. The needless handoffs remain: see [HANG-41](hang-41-follower-deposes-leaders.md).

## Attempts
Not marking a leader as slow for a follower's backlog was rejected on paper: the marks bound the handoffs, and keep a pin from returning to a slow downlink.
A first scenario passed without the fix. The present one limits the follower twice, as the script does, and pins the third leader.

## Cost of the candidate
An overload can cause one more election after a handoff. An elected leader with a slow uplink still stays while two peers count as slow.

## Test
`BacklogAttributionTest.successorWithSlowUplinkIsReplacedAfterHandoffsForAFollowersBacklog` is expected to fail: its gap is the whole 20 s.

## Rerun
`liveness/handoff_to_slow_follower.py` was not rerun, for lack of time.
