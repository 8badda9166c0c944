# HANG-32: a leader with a slow downlink stayed

## Found by
An independent tester of histories (a model).

## Symptom
The busy gateway's writes timed out for 17 to 20 s, while commits were fast.

## Cause
Its proposals queued on their way to the leader, which no rule measured.

## Fix
A follower's acknowledgements share that queue. A backlog of a follower that is in sync therefore counts for the [rule of HANG-4](hang-4-leader-behind-slow-link.md). There was no other attempt.

## Cost
The leader could not tell which end was slow, which caused [HANG-41](hang-41-follower-deposes-leaders.md).

## Test
`LinkBacklogTest.leaderWithSlowDownlinkIsReplaced` (12.9 s before the fix) and `onlyBusyGatewayOfALeaderWithSlowDownlinkKeepsWriting`.

## Rerun
The script passes, with gaps of at most 1.5 s.
