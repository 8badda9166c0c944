# WRONG-56: a recovery took a new formation id, and fenced nothing

An independent tester of the core fixes (a model) found both cases on real processes. They are regressions of [WRONG-55](wrong-55-directory-of-another-formation.md)'s fix.

**A recovery by a survivor without log segments.** It had lost the id with its metadata, and derived a new one. The absent volumes then returned as a majority of another formation, stopped the survivor, and sold its seat again.
Such a recovery now takes an id that means "unknown" and matches every other, so generations fence as they did before the ids. Keeping 0 was rejected: that is an earlier release's log, which must differ from every later one.

**Empty disks beside a stale directory.** They copied its id, and then exited or, as a majority, stopped the real survivors. Only peers with entries now count toward a majority. A disk that has only copied an id changes it for the cluster's, or if no peer with entries has its own.

**Cost.** After such a recovery the cluster does not recognize a directory of another log, as in WRONG-55's open case of lost segments. An empty disk that copied a later generation than the cluster's still exits; it has no data, and rejoins once it is emptied.

**Tests.** `OtherFormationTest.recoveryBySurvivorWithoutMetadataFencesEarlierDirectories`, with the planted bug `recovery-derives-formation-id`. `emptyDiskLeavesTheFormationOfAStaleDirectoryThatStartedFirst` and `emptyDisksDoNotGiveAStaleDirectoryAMajority` failed before the fix.
The scripts are `recovery_changes_formation_id.py` and `empty_disk_adopts_stale_formation.py`.
Both pass on real processes.

**What remains.** An independent tester of this fix (a model) showed both costs on real processes, and each has a test that is expected to fail. One directory with the unknown id fences a running cluster of another log. Exempting replicas that have a leader was rejected by reasoning: they may be the recovered log's earlier volumes, which would then keep selling.
