# HANG-41: a follower's slow uplink deposed healthy leaders

## Found by
An independent tester of the liveness fixes (a model), with `liveness/follower_uplink_deposes_leaders.py`. e15b2a44 passes it.

## Symptom
A busy gateway's uplink was slow for 10 s in every 20 s. The leadership moved 11 times in 160 s, despite a pin. Write gaps were 1 to 7 s.

## Cause
The fix of [HANG-32](hang-32-leader-with-slow-downlink.md) took any serving follower's backlog as the leader's.

## Fix
The follower sends padding to the leader and to the leader's `f` nearest peers (`DownlinkComparison`). A slow uplink delays all copies alike, and a slow downlink only the leader's.
The leader leaves only in the second case, and prefers a peer that was faster. A follower's heartbeats now also show in which direction its link has the backlog.

## Attempts
Telling a successor which follower had deposed its predecessor was rejected on paper, as it keeps one needless handoff.

## Cost
Every 10 s of its backlog, the follower sends three copies of one second's proposals, and at least 64 KiB each.
A copy has at most 2 MiB, so a downlink that gives one connection over about 80 Mbit/s is never found slow.

## Test
`BacklogAttributionTest.followerWithIntermittentSlowUplinkDoesNotRotateLeaders` (3 leader changes before the fix) and `followerWithSlowUplinkCausesNoLeaderChange`.
The planted bug is `follower-uplink-deposes-leader`.

## Rerun
The script passes without a leader change. That of HANG-32 still passes, with gaps of at most 1.7 s.
