# WRONG-56: a recovery took a new formation id, and fenced nothing

An independent tester of the core fixes (a model) found both cases on real processes. They are regressions of [WRONG-55](wrong-55-directory-of-another-formation.md)'s fix.

**A recovery by a survivor without log segments.** It had lost the id with its metadata, and derived a new one. The absent volumes then returned as a majority of another formation, stopped the survivor, and sold its seat again.
Such a recovery now takes an id that means "unknown" and matches every other, so generations fence as they did before the ids. Keeping 0 was rejected: that is an earlier release's log, which must differ from every later one.

**Empty disks beside a stale directory.** They copied its id, and then exited or, as a majority, stopped the real survivors. Only peers with entries now count toward a majority. A disk that has only copied an id changes it for the cluster's, or if no peer with entries has its own.

**Cost.** After such a recovery the cluster does not recognize a directory of another log.

**Tests.** `OtherFormationTest.recoveryBySurvivorWithoutMetadataFencesEarlierDirectories`, with the planted bug `recovery-derives-formation-id`. `emptyDiskLeavesTheFormationOfAStaleDirectoryThatStartedFirst` and `emptyDisksDoNotGiveAStaleDirectoryAMajority` failed before the fix.
The scripts are `recovery_changes_formation_id.py` and `empty_disk_adopts_stale_formation.py`.
Both pass on real processes.

## Two remainders

An independent tester of this fix (a model) showed both on real processes.

**One directory with the unknown id fenced a running cluster of another log.** A survivor now keeps its id in [`formation-id`](wrong-55-directory-of-another-formation.md), and the recovery uses it.
If the survivor has no snapshot either, an empty disk can win, and takes the one id that its peers report.
The test is `recoveryBySurvivorWithoutMetadataKeepsTheFormationId`, with the planted bug `formation-id-not-copied`. `wildcard_formation_stops_cluster.py` passes.

**An empty disk that had copied a later generation than the cluster's exited.** It now returns to the earlier generation, and forgets the other log's marks, which would flag their replica after every rejoin.
Only lowering the generation was rejected by reasoning: the disk would bring a recovery's term into the cluster, and a replica that skipped to the next term would not count it as ordinary.
So an empty disk takes such a term from a heartbeat only if its sender serves requests, or all peers have reported that formation. Until then its status shows term 0.
The tests are `emptyDiskLeavesAStaleFormationOfALaterGeneration`, which failed before, and `emptyDiskEntersTheTermOfARecoveryOnlyOnceItsFormationServes`, with the planted bug `empty-disk-adopts-recovery-term`.
`empty_disk_adopts_stale_formation.py --recovered` passes.
The planted bug `empty-disk-joins-first-formation` then survived, because the disk left the wrong formation again. Its test now also checks the ids in the disk's heartbeats.

**What remains.** A recovery still takes the unknown id if its winner has a snapshot but neither log segments nor `formation-id`, or has no entries while its peers report no single id other than 0.
`directoryThatWasRecoveredWithoutItsIdDoesNotFenceAnotherFormation` is expected to fail. Without an id, the recovered log's earlier volumes and another log's volumes receive the same heartbeat. The first must stop, or they sell its seats again, even if they have a leader. So the second stop too.
