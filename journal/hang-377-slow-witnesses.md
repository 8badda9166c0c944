# HANG-377: six slow disks stop the commits of a healthy quorum (partly fixed)

A reviewer (a model) took it from the journal, and a tester showed on real processes that it was a full outage: with fsyncs of 9 s on the six distant replicas, there was at most one write in 45 s.

**Cause.** A commit needs a fourth replica to have stored a recent commit position. The leader took that wait for its own failure and stepped down after 3 s, and [HANG-362](hang-362-slow-voter.md) then prevented an election.

**Fixed:** the leader [stays while no election is possible](hang-363-resignation-without-a-successor.md). In 20 simulated runs of 45 s it never changed, and all nine had a write within 0.3 to 4.8 s of the disks' repair, which includes the write in progress.

**Open:** commits still come in bursts, up to two of the witnesses' writes apart.

| One write | Longest gap, simulated |
|---|---|
| 2 s | 3.2 to 4.0 s |
| 4 s | 7.4 to 8.8 s |
| 9 s | 17 to 19 s |

On real processes a write has two fsyncs, so the tester's script now has 10 writes in 45 s and a gap of 34 s, under one leader in one term.

Committing without a witness would remove the bound of one second from LOSS-12, so the rule stays. Extending the window by a witness's write time, as by its round trip, would widen that loss by the same time.

**Tests:** `NeededDiskTest.leaderStaysWhileItsWitnessesDisksAreSlow`, and the expected failure `healthyQuorumCommitsAlthoughAllOtherDisksAreSlow`.
