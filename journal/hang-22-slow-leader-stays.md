# HANG-22: slow leaders that stayed (partly fixed)

## Found by
The fault workloads, and independent testers of consensus and of histories (models).

## Symptom
A slow leader with an excluded neighbour stayed. A second delayed leader stays about 4 s, and under load many outcomes are unknown.

## Cause
Only the neighbour counted as a successor. The second leader's silence of 500 ms raises no suspicion after a fast term, so only the comparison of round trips replaces it.

## Fix
If the neighbours are excluded, the leader hands off to the nearest permitted replica that is not late.

## Not fixed
In the simulator the second leader was replaced after 3.7 s, and no request at the 7 other gateways failed, at 100 requests a second.
The unknown outcomes under real load were not examined; the benchmark's Tokyo clients know only the two delayed gateways, which may explain them.
The 10 s without suspicion stay, as they keep a busy cluster from repeating elections. The starved, pinned leader and seed 9507 were not examined.

## Cost
None known.

## Test
`LeaderReplacementTest.slowPinnedLeaderWithExcludedNeighborHandsOff` and `secondDelayedLeaderFailsNoRequestAtTheOtherGateways`. The second passed before the fix too.

## Rerun
The excluded neighbour's script passes, with a handoff after 2.9 s. The second leader's was not rerun.

A later run of `history/known_bugs.py K11`, with all processes on 4 cores, showed the bug. The second leader stayed 5.6 s, the slowest write took 15 s, and 21,404 of 279,531 outcomes were unknown.
The history was linearizable, with no lost write. The benchmark declared the run void, as its generator was 192 ms late at p99.

## Expected failure
`LeaderReplacementTest.secondDelayedLeaderIsReplacedWithinTheTimeThatMakesALeaderSlow` shows the delay: a write takes 3.6 s. It does not show the unknown outcomes.
The least of 8 round trips rises after 1.7 s, the evidence takes 0.6 s, and the election 1.3 s.
Allowing a second suspicion within the 10 s was rejected on paper, as it would double the elections of an [overloaded cluster](hang-26-overload-causes-elections.md).
A trial without those 10 s lowered the write's time only to 3.06 s. The first leader is still delayed, so the fast ballot failed, and an ordinary election followed.
It also broke `SuspicionTest.secondStallWithinTenSecondsStartsNoFastBallot`, and was not kept.

Another run of `K11` on 4 cores had 59,283 unknown outcomes, but did not test a second leader: both delays hit the first, which stayed for 5.5 s. The benchmark declared it void.

## The longer outage of `slow-leader.yaml`
Its longest write outage was 4.6 s at c66cc309 and 2.6 s at e15b2a44. The simulator ran its delays on both the release and this round's code, with 12 timings and starting states, and found no rule that explains it.
The longest gap outside Tokyo was 2.1 s for both. In one traced case both replaced the second leader 4.6 s after its election. At Tokyo's gateways it was 2.1 s against 1.5 s, in cases in which different replicas won the first election.
The simulator has neither the client library nor the load, and earlier real runs ranged from 0.7 to 3.8 s.
