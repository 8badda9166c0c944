# Independent test of the rollback rules

An independent tester (a model) tested the witnesses, the disk counter, the watermark and `strict_restart`. It found no lost write outside LOSS-12.

## Found

| Fault | How it showed | Result |
|---|---|---|
| `strict_restart` could block for ever | All nine reboot, hear of an uncommitted entry, and its one disk is then lost. Eight or nine connected replicas elected no leader | Fixed: the wait ends while seven peers with reliable disks reply, since they include another holder of each commit. `StrictRestartTest.eightReplicasGiveUpAnUncommittedEntryOfTheNinth` |
| Seven voters fetched one tail | `tail_fetch_silences_holder.py` got no answer in 100 s, and 30b2e9ac one in 32 s. Every witness lacked the reported commit, and took a seventh of the holder's 2 Mbit/s | Fixed: witnesses leave the fetch to a blocked voter. `SlowHolderTest.witnessesDoNotEachFetchTheTailFromItsHolder` |
| Leadership alternated | When the round trips to six replicas grew to 1.1, 1.5 or 1.9 s, two replicas without witnesses made 7, 11 or 15 handoffs, about 5 ms apart | Fixed: a new leader waits for two heartbeat intervals. `CommitWitnessTest.leadershipDoesNotAlternateBetweenReplicasWithoutWitnesses` |
| A wiped replica reported no mark of a peer | Seed 91003475 at 3598d3a3. It recorded no mark from a heartbeat that was behind an earlier one | Fixed: every heartbeat's mark is recorded. That seed passed with only this change. It has no scripted test |
| HANG-110: an intact replica stops as reverted | Seed 91003804 at 3598d3a3. A former leader restarts without its last commit index, and a peer with a corrupt log has a later snapshot, but no digest of its last entry | Open: `MissingDigestTest` |

The first fix of the fetch made a witness wait while a peer's log grew within 2.5 s. The script still failed, probably because one batch takes 7 s at a seventh of the link.
The simulator showed no delay behind a shared queue, where the witnesses soon fetched from the restarted voter, so the test counts the requests.
With the present rule, a healthy voter that stays unelectable for another reason also stops the witnesses' fetch. That needs an undetected rollback, and loses nothing.

A flagged peer could omit its unknown digest, which would end HANG-110. It can still vote in a recovery, though, and would then keep a snapshot that a forked log contradicts. The digest belongs in the snapshot's manifest.

[HANG-105](hang-105-untraced-seeds.md#the-traces) is traced and scripted.

## Runs

| Run | Result |
|---|---|
| 4,500 standard seeds from 91000000, and 3,000 of the rollback profile from 92000000, at 3598d3a3 | The two failures above |
| `check_intact_restarts.py`: 30 rounds of kills and power losses of all three replicas at writes and fsyncs, with removed runtime directories and a second cluster | No flagged disk; all 2,700 acknowledged orders survived |
| The scripts of LOSS-3 (5), LOSS-10 (2), LOSS-42 (2) and HANG-78 (2) | Passed after a repair of their set-up: a command's exit outlasted the window of 1 s, and the disk counter exposed their snapshots |
| The scripts of LOSS-24 and HANG-99 | Failed, and passed once each after the fix of the fetch |
| The script of WRONG-15 | Its set-up failed: a replica must restart within 4 s, on three busy cores |

The commit gate has a cost on slow disks. These are simulated, with 20 writes a second at tokyo-2 for 30 s, and the given fsync time on the six distant replicas:

| Fsync | Median | Maximum | Writes without an answer in 5 s, of 601 |
|---|---|---|---|
| 0.3 s | 34 ms | 35 ms | 0 |
| 0.6 s | 34 ms | 333 ms | 0 |
| 1 s | 128 ms | 1.7 s | 0 |
| 2 s | 492 ms | 2.5 s | 0 |
| 4 s | 2.0 s | 5 s | 38 |
| 9 s | 1.8 s | 5 s | 344, and 7.3 s in a row |

With round trips of 0.6 to 5 s to those six, writes failed for at most 2.1 s in a row. With fsyncs of 2 s and a killed leader it was 8.4 s.

## Changed tests

`SlowHolderTest` had been changed to hide the commit from the holder. Seven of its tests now run both ways. `PeerMarkMonitor` had an exception that trusted the replica's own heartbeat; it is deleted.
The changes to `VolumeRollbackTest`, `CopiedDirectoryTest`, `IntermediateStartTest`, `PartitionTest` and `SlowDiskTest` were read, and are as strict for the new contract.

## Not checked

- No campaign monitor checks the window of 1 s. Scripted tests and planted bugs do, and `CampaignTest` fails on any excused loss.
- The watermark has no lock. By reading, a clone that shares the runtime directory, and keeps running after the original's recovery, can replace the original's watermark. A rollback then needs no reboot.
- A full runtime directory on real processes, and the storage tests that `ExternalWatermarkTest` replaced.
