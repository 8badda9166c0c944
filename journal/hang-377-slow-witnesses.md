# HANG-377: six slow disks stop the commits of a healthy quorum (partly fixed)

A reviewer (a model) took it from the journal, and a tester showed on real processes that it was a full outage: with fsyncs of 9 s on the six distant replicas, there was at most one write in 45 s.

**Cause.** A commit needs a fourth replica to have stored a recent commit position. The leader took that wait for its own failure and stepped down after 3 s, and [HANG-362](hang-362-slow-voter.md) then prevented an election.

**Fixed:** the leader [stays while no election is possible](hang-363-resignation-without-a-successor.md). In 20 simulated runs of 45 s it never changed, and all nine had a write within 0.3 to 4.8 s of the disks' repair, which includes the write in progress.

**At first open:** commits still came in bursts, up to two of the witnesses' writes apart.

| One write | Longest gap, simulated |
|---|---|
| 2 s | 3.2 to 4.0 s |
| 4 s | 7.4 to 8.8 s |
| 9 s | 17 to 19 s |

On real processes a write has two fsyncs, so the tester's script now has 10 writes in 45 s and a gap of 34 s, under one leader in one term.

Committing without a witness would remove the bound of one second from LOSS-12, so the rule stays. Extending the window by a witness's write time, as by its round trip, would widen that loss by the same time.

**Tests:** `NeededDiskTest.leaderStaysWhileItsWitnessesDisksAreSlow`, and `healthyQuorumCommitsAlthoughAllOtherDisksAreSlow`, which was expected to fail.

## One write instead of two

The rule needs one write. The other was the one in progress: a slow disk is always writing, and had begun before the last commit was reported.

| Option | Result |
|---|---|
| A slow witness delays its next write until the commits have ended | Only from the second gap on, as nobody knows in advance that a disk will be slow. It also delays that replica's votes. Rejected by reasoning |
| Spread the second of commits over the wait | Three isolated replicas would then confirm sales for longer. That changes the rule |
| Store the position in `commit-position` | A start takes that as proof of its own entries, which a reverted leader's position is not |
| **A file of its own, written beside the log** | Chosen |

`WitnessWriter` saves the position to `witnessed-commit` once an earlier one has not been durable for 1.15 s. By then the commits have ended, unless another witness has kept them going.
A healthy disk never gets there. The record has its epoch's term, is written only once that epoch is durable, and a start merges it into the metadata. What a witness promises is unchanged, so the models are too.

| Writes or fsyncs of | Before | After |
|---|---|---|
| 9 s, simulated | 17 to 19 s | Under 10 s |
| 12 s, simulated | Not run | 12.6 s |
| 9 s, the tester's script on nine processes, one run on shared cores | 34 s, 10 writes | 9.6 s, 23 writes |

**Cost.** One small file, which earlier releases ignore, and one fsync of the directory at each start. It shares the queue of the feed's gaps. A disk that executes one fsync at a time gains nothing.

**What remains is impossible under the rule.** Commits end 1 s after the last position that a fourth disk has stored, and storing the next takes one write.
`healthyQuorumCommitsAlthoughAWriteOfAllOtherDisksTakesTwelveSeconds` is expected to fail. `CommitWitnessTest.saleThatWitnessesStoredBesideTheirLogsSurvivesARollbackAndTheirPowerLoss` loses its sale if a start ignores the file.
