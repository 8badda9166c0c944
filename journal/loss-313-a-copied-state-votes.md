# LOSS-313: a copied state voted for its source

**Found by** reasoning, in [an independent test of old data](independent-test-data.md) (a model). It was then reproduced in the simulator.

**Symptom.** Four replicas of an earlier release have one state and four another. The ninth is empty or lags, and installs a snapshot of either side. The other four are then fenced, and their sales stay only in their directories.

**Cause.** [`StateComparison`](comparing-anonymous-logs.md) counted every digest as an independent vote.

## Fix

- The metadata records that the state came from a peer: the disk entered an epoch of anonymous origin without data, or installed a snapshot before its state was confirmed. That is durable before the install.
- Such a replica reports an abstention instead of its digest. A digest needs a majority of the replicas that do not abstain.
- A peer that has applied the check has confirmed its digest, and decides alone. Its feed's last index shows that. Without this rule, wiping the replicas of a majority would let the outvoted state be confirmed too.
- A confirmation ends the abstention. If all replicas abstain, the first one votes.

## Options

All but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| A copy sends no digest | With five lagging replicas of nine, no majority would ever exist |
| Refuse unconfirmed snapshots | The check must commit first, which can need the lagging replica |
| Any replica that lacked an old entry abstains | After a stop under load that is six of nine. The longest log would decide alone, even a diverged one |
| The record stays until a snapshot has the confirmed digest | An idle cluster takes none. After each replica had been replaced once, a restart would find only abstentions |
| **Abstain until the confirmation** | Chosen |

**Formats.** The record is an optional last byte of the metadata, which 0.1.0 ignores. The abstention is the digest 1.

**Cost.** An upgrade from cffc894 or e15b2a44 waits for an absent replica if the originals that run are no majority of all originals: of three, with one down and one that needs a snapshot; of nine, with two down and five that need one.

**Tests.** In `LogComparisonTest`: `copyOfAnUnconfirmedSnapshotFencesNoReplica` and `confirmedStateFencesADivergedReplicaWithoutAMajority` failed before; `majorityOfTheOriginalStatesSuffices` guards the availability.

## A fork that is fetched through the log

A replica that lagged from before the fork, and received the forked entry from its leader's log, still voted. So it is now recorded which entries a replica had itself.

- At its first start, a replica stores its `OriginalLog`: its last index, and the index that it knew as committed. A truncation lowers the first. It reports both in `StateOrigin`.
- Nobody knows where a fork is. So `OriginalVotes` requires a majority at every index, among the replicas whose original log reaches it. A replica that has not reported counts against the digest, with a whole log.
- That covers the indexes through the highest reported commit, and needs the reports of an election quorum. The former rule applies as well, so no digest is confirmed that it refused.

| Option | Result |
|---|---|
| Compare all stored entries in `LogComparison` | It says nothing about absent replicas, and reads every log at each start. Rejected by reasoning |
| A replica abstains if it lacked a committed entry | Two diverged replicas and one intact one would decide, against six that lag by one entry. Rejected by reasoning |
| A majority at every index, through the longest log | After a stop under load, one replica has the last entry, and two absent ones outvote it. Nearly every upgrade with a replica down would wait. It is the planted bug `uncommitted-entry-needs-majority` |
| Skip the indexes that no supporter had, as they cannot be its fork | Built, and wrong: the five lagging replicas confirmed their digest before their source had reported one |
| Check only where a supporter's log ends | Built, and wrong: while only the sources' reports had arrived, no index was checked. The check now starts at index 1 |
| **A majority at every index through the highest known commit** | Chosen. Such an entry has `w` holders, so replicas that were down before the stop delay nothing |

**Formats.** Two more optional fields at the end of the metadata, and a message of protocol 5. A peer of 0.1.0 counts with its whole log, as before.

**Cost.** An upgrade from cffc894 or e15b2a44 waits for absent replicas if they are at least as many as the running holders of some committed entry: with `w` = 3, if two replicas of the last quorum do not start. No fork need exist, as the running replicas cannot tell.

**Limits.** A fork after the last commit that any replica had stored, which later entries hide, is still decided by all votes. That is about the last second before the stop; `copyOfAForkAfterTheLastStoredCommitConfirmsNoState` shows it, and is expected to fail. A copy that an earlier release made leaves no trace.
If the earlier release acknowledged both sides of a fork, one side's sales stay only in their directories, whoever decides.

**Tests.** `copyOfAnUnconfirmedLogConfirmsNoState` was the expected failure. `copyOfAnUnconfirmedLogFencesNoReplica` has a real fork, and `sevenReplicasSufficeAfterAStopUnderLoad` guards the availability.

## After the last stored commit

The limit above had two parts, and only one has a price.

**The other side's holders run: fixed.** Absent replicas were exempted after the last stored commit, so that they cannot outvote the only holder of the last entry. But the check ended there for everybody, and copies could outvote holders that ran and reported another digest.
Those now count at every index, as do connected replicas that have yet to report. `copiesDoNotOutvoteRunningHoldersOfAnUnstoredCommit` failed before. It changes two replicas' reports in transit, since the simulator's monitors refuse a forked entry in a running replica's log.

*Cost.* The confirmation waits for the digest of a connected replica that had the last entries. If two diverged replicas have the longest logs, the others no longer fence them by themselves: all wait until their directories are emptied.

*A mistake in this fix.* At first one such replica was enough to stop the eight others, which an independent reviewer (a model) showed. An entry with one possible holder was never acknowledged, so it now blocks nothing: `oneDivergedReplicaWithTheLongestLogStopsNoOther`. The same test with two such replicas did not show the wait: writes resumed, with one of them as the leader. It only alters their reports in transit, so it may not represent a real fork.

**Two holders of the other side are absent: impossible** with progress on any seven.

| | First run | Second run |
|---|---|---|
| Replicas 0 and 1 | Have the same sale as 2 and 3, and do not start | Have another acknowledged sale at that index, and do not start |
| The disks of the other seven | Equal | Equal |
| Test | `sevenReplicasSufficeIfTwoHoldersOfAnUnstoredCommitAreAbsent` | `copyOfAForkAfterTheLastStoredCommitConfirmsNoState` |

The seven act alike in both. The first has two crashes and no harmed disk, so writes must resume, and the same writes sell the second run's seat again.
Counting absent replicas at every index was built, as the planted bug `uncommitted-entry-needs-majority`. It makes the second test pass, and stops the writes of the first and of `sevenReplicasSufficeAfterAStopUnderLoad`.
Even that would not end the loss. If the reverted leader appended nothing, no running replica has any entry at that index, and only a wait for all nine finds the sale.
The second run has three failed replicas, the reverted leader and the two absent ones, as [LOSS-12](loss-12-rollback-without-evidence.md) has. Starting all replicas for the upgrade avoids it.

## The review of the single holder's exemption, and the wait

An engineer (a model) who had not written 52989b1b reviewed it. Its rule was that an entry with one possible holder was never acknowledged.

| Finding | Test, which failed before |
|---|---|
| **A loss.** An acknowledged sale has one holder left if its leader was reverted and the third disk is lost. The reverted leader and the copies of its entry then outvoted that holder. By reading, the revert alone suffices with three replicas | `copiesDoNotOutvoteTheLastHolderOfAnUnstoredCommit` |
| **The wait is real.** The earlier attempt had altered only reports. With directories that diverged long before the stop, seven replicas served no write | `divergedReplicasWithTheLongestLogsStopNoOther` |
| One diverged replica was enough if another replica was down, as that one is a possible holder | The same |
| Two diverged replicas also outvoted the third holder of the last stored commits | `divergedMajorityOfTheLastQuorumStopsNoOther` |

**Cause.** Counting holders cannot tell an old divergence from a fork in the last entries. Each count was too lax for one, or too strict for the other.

**Fix.** The entries are compared. `StateOrigin` has a digest of the sender's original entries after its commit index. After a conflict it also covers the committed ones that the recipient has fetched. An opponent whose digest matches the own log does not count at those indexes.
The exemption now needs a single holder among all replicas, so that no fork is possible.

| Option | Result |
|---|---|
| Exempt an opponent if it, the lost disks and a reverted leader are fewer than `w` | Ends the loss and none of the waits. Rejected by reasoning |
| Skip the indexes that no supporter had, once all their holders have voted | The copies' source may be silent by then, and it leaves two against one. Rejected by reasoning |
| Apply the comparison to a peer's digest too | A replica always matches its own log, so the holder of a real fork would fence itself. It waits for a peer's confirmation instead |
| **Compare the entries, for the own digest** | Chosen |

**Cost.** Two more fields in a message of protocol 5. Such an upgrade hashes the uncommitted entries of each replica, and after a conflict up to the log's cache for each peer. One opposing and one supporting holder of different last entries now wait for the operator again, as before 52989b1b.

**What remains** is a real fork in the last entries whose running holders are not outnumbered by the other side's. Each side may have an acknowledged sale, and continuing with either can sell a seat twice, so the wait is the safe behaviour: `copiesDoNotOutvoteRunningHoldersOfAnUnstoredCommit`.
`writesResumeBesideTwoHoldersOfAForkInTheLastEntries` has the same run, and is expected to fail. An old divergence also still waits if the entries to compare have left the cache, which has no test.

The two earlier tests that alter reports now invert the new digest too, since they stand for a fork in those entries.
