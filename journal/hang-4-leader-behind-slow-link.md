# HANG-4: a leader behind a slow link was never replaced

## Found by
Two independent testers, of consensus and of histories (models).

## Symptom
With the leader's uplink at 10 Mbit/s under fair queueing, every write timed out for as long as the run lasted, and all replicas were ready.
The same happened at `w` = 7 if a partly connected leader needed one capped follower.

## Cause
Every rule measured heartbeats, which have their own connection, or accepted any advance of the commit index.
Followers took the commit index from the delayed appends, so none found that it lagged.

## Fix
The leader measures the age of the oldest entry whose receipt is unconfirmed on each link (`LinkBacklogs`). At 5 s, or after 5 s above 2 s,
it hands off or steps down, if `e` others can elect a leader (`LinkHealth`). It raises its term, since its queued appends would keep the followers from voting.
It yields the election despite its longer log, and counts as slow for 40 s, so that no pin returns the leadership at once.
Gateways also measure their lag against the other followers' heartbeats. No message changed.

## Attempts
| Attempt | Result |
|---|---|
| The age of the oldest uncommitted entry, as suggested | Rejected on paper: slow disks everywhere would cause elections |
| Yielding only the next election | With all uplinks slow, two former leaders with full queues won in turn: 7 leaders in 40 s |
| Lag measured against the leader's heartbeat | One large entry made every gateway proxy, and its resend became a second entry |
| No empty append before a large first one | Another developer (a model) found 8 leaders in 40 s on another seed: followers did not yet know the winner, and did not reply |

## Cost
A leader cannot tell its own slow link from a load that no link carries. Such a load, under which writes already take seconds or time out, cost two elections in every 40 s, until the fix of [HANG-38](hang-38-overload-causes-elections.md).
A leader stays if shedding keeps its backlog under 2 s, although another might refuse fewer writes. A pinned replica whose link is still slow is tried again after 40 to 160 s.

## Test
`LinkBacklogTest`, on a new lossless fair queue in the simulator, which the campaign draws too. Its gaps were 13 to 20 s before the fix.

## Rerun
Both scripts pass. The longest gaps were 9.0 s (6.2 s in an earlier run) with the slow uplink, and 0.9 s with the capped follower. These runs preceded the empty first append.

## Beside e15b2a44

An independent tester of the leader's health rules (a model) found that the probe, which needs protocol 3, brought this bug back for a lone upgraded leader.
With too few upgraded peers, the backlog of commits alone now decides. `MixedProtocolTest.leaderWithSlowUplinkIsReplacedWithoutAProbe` failed before, and `upgraded_leader_with_slow_uplink_stays.py` passes with a gap of 7.8 s.
Cost: in that part of an upgrade, an overload of all links can replace the leader. A slow downlink still needs the probe.

An independent tester of the embedding and gateway fixes (a model) then cut the only two upgraded peers from each other. The count now allows for `f - 1` faulty ones.
`leaderWithSlowUplinkIsReplacedIfItsUpgradedPeersCannotProbeEachOther` failed before. Its first version passed, because the fixture still reported every peer as old.
