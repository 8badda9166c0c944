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

## Beside e15b2a44

Since the fix of [HANG-41](hang-41-follower-deposes-leaders.md), a leader leaves only if a probe shows that its downlink is the bottleneck, and replicas of e15b2a44 cannot probe. So the bug stays until the busy gateway and a successor are upgraded; `MixedProtocolTest.leaderWithSlowDownlinkIsReplacedWithoutAProbe` is expected to fail.
Leaving on the backlog alone was rejected on paper. The leader sees the same late messages if the gateway's uplink is slow, so it would bring HANG-41 into every upgrade, which e15b2a44 does not have.
