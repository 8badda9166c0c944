# HANG-38: a load above every replica's bandwidth caused elections

## Found by
The developer (a model) of the fix of [HANG-4](hang-4-leader-behind-slow-link.md), as its cost.

## Symptom
Two elections in every 40 s, without a fault. An independent tester (a model) saw four step-downs and write gaps of 31 to 59 s after a burst of 12 MB
on uplinks of 50 Mbit/s (`liveness/burst_causes_elections.py`, one run on overloaded cores). e15b2a44 had elections and gaps of 34 to 61 s there too.

## Cause
A leader could not tell its own slow link from a load that no link carries, as nothing measured a follower's uplink before it led.
The gaps had another cause, which [HANG-26](hang-26-overload-causes-elections.md) describes.

## Fix
The oldest unconfirmed batch of a link, and the bytes before it, bound that link's rate. During a backlog, one follower at a time sends padding to the other followers (`UplinkComparison`).
The leader leaves only if one reaches a replication quorum 1.5 times as fast. A follower that failed before is told to yield the election. Protocol 3 has four new messages for this.

## Attempts
| Attempt | Result |
|---|---|
| Comparing with the leader's earlier throughput | Rejected on paper: it misses an uplink that was always slow |
| Receipts sent directly to the leader | A partly connected leader missed them, and its gap was 12.6 s |
| No message to a follower that failed | With both Tokyo uplinks slow, the neighbour won the election, and the gap was 11.7 s |
| Padding to all followers in every case | It took the bandwidth of a catch-up for which commits waited: 12 s in place of under 9 s |
| Omitting those followers, with the same size for the others | With fewer recipients, an equally slow follower passed |
| A probe as the only evidence | Without fair queueing its request waits in the leader's queue, and `SlowHolderTest` failed. Slow responses now count too |
| Padding for every request, and to the leader too | Late requests filled the downlink of a former leader, which seemed silent to a rolled-back voter: `SlowHolderTest` lost a committed entry |

## Cost
A backlog causes up to `f + 1` probes at once and then one every 10 s, each of up to 2 MiB for each recipient.
Without fair queueing, an overload still delays the heartbeats of the leader alone, and the rules for slow replicas then replace it.
A leader stays if no follower is 1.5 times as fast, or if too few replicas have protocol 3. The second case is the behaviour of e15b2a44.
Neither the simulator nor loopback has TCP's slow start, which can make a probe between regions fail although the follower is faster. That was not measured.

## Test
`BacklogAttributionTest.loadAboveEveryUplinkCausesNoElection` (2 elections before the fix), `burstAboveEveryUplinkCausesNoElection`, `loadAboveEveryDownlinkCausesNoLeaderChange`
and `neighborWithEquallySlowUplinkDoesNotSucceedTheLeader`. The planted bugs are `overload-rotates-leaders`, `failed-probe-sender-campaigns` and `padding-delays-catch-up`.

## Rerun
The script passes: the term did not rise, and all 200 records were acknowledged after 26 s. The longest gap was 16 s.
The slow uplink of HANG-4 still passes, with gaps of at most 8.1 s. An earlier run of that script failed in its set-up, for a reason that was not examined.
