# HANG-37: a successor with a slow uplink stayed the leader

## Found by
An independent tester of the liveness fixes (a model). The fix of [HANG-4](hang-4-leader-behind-slow-link.md) caused it.

## Symptom
One follower's slow uplink made two healthy leaders hand off. The third leader's uplink could not carry the load, and writes stopped for up to 34 s.

## Cause
Both predecessors counted as slow. `LinkHealth` took that as proof that no replica carries the load, although they had committed in time.

## Fix
That rule is removed. A leader leaves if a [probe](hang-38-overload-causes-elections.md) finds a faster follower, however many peers count as slow. The needless handoffs are gone too: see [HANG-41](hang-41-follower-deposes-leaders.md).

## Attempts
Not marking a leader as slow for a follower's backlog was rejected on paper: the marks keep a pin from returning to a slow downlink.
A candidate exempted leaders that had taken over by a handoff. It was never tested, and would have left an elected leader in place.

## Cost
That of the probe.

## Test
`BacklogAttributionTest.successorWithSlowUplinkIsReplacedAfterHandoffsForAFollowersBacklog`, whose gap was the whole 20 s before the fix.

## Rerun
`liveness/handoff_to_slow_follower.py` passes, with gaps of at most 1.0 s.

## A handoff to the failed sender

An independent tester of the leader's health rules (a model) slowed Tokyo's shared uplink. The leader handed off to its neighbor, which had just failed its probe but was the only follower to have caught up. Writes stopped for 13 s.
Failed senders are no longer successors. `neighborBehindTheRegionsSlowUplinkGetsNoHandoff` failed before, and `region_uplink_stops_writes.py` passes with a gap of 8.5 s.
