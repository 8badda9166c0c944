# HANG-41: a follower's slow uplink deposes healthy leaders

## Found by
An independent tester of the liveness fixes (a model), with `liveness/follower_uplink_deposes_leaders.py`. e15b2a44 passes it.

## Symptom
A busy gateway's uplink was slow for 10 s in every 20 s. The leadership moved 11 times in 160 s, despite a pin. Write gaps were 1 to 7 s.

## Cause
The fix of [HANG-32](hang-32-leader-with-slow-downlink.md) takes any serving follower's backlog as the leader's. The bound of `f` leaders does not apply after 10 s of leadership.

## Fix
Open. None was attempted, for lack of time. A successor could ignore the follower whose backlog deposed its predecessor, but needs to be told which one that was.
The rule stays, since writes timed out for 17 to 20 s without it.

## Test
`BacklogAttributionTest.followerWithIntermittentSlowUplinkDoesNotRotateLeaders` is expected to fail: 3 leader changes in 60 s.
