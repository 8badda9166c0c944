# WRONG-55: a directory of another formation rejoined

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** All replicas started on empty directories, and formed a second log under the same `cluster_id`. One original directory was put back. It rejoined, the status said `healthy`, and it sold a seat of the second log again.

**Cause.** Both logs began in term 1 and generation 1, and logs were compared only by term and index. Two restores under one `cluster_id` had the same cause. A directory that had been through a recovery would have fenced the whole second cluster.

**Fix.** The winner of the first election hashes the random boot ids of all replicas into a formation id. It is stored with the generation, is in every heartbeat, and outlasts recoveries. A log that an earlier release formed has id 0, which differs from every other.
`FormationGuard` ignores a heartbeat with another id, and with it every message of that process. A replica stops only if it has no leader, and the other formation serves requests or has a majority. An empty disk adopts an id on the same evidence, or if no peer reports another.

**Alternatives.** These were rejected by reasoning:

- A first term from the wall clock: a clock can repeat, and an order cannot say which of two logs the operator means.
- A log entry: the peers must compare ids before they accept each other's terms, marks and generations.
- Giving existing clusters an id at the upgrade: a directory without one could then be their own old copy, or another log.

**Wrong guesses.** The first design would have left e15b2a44 running on an empty directory, unable to decode the heartbeats, although it must stop as too old. The transport now sends it the cluster version (`Protocol2Peers`).
The first simulator tests used the disks of two runs, but the monitors follow one log.
Seed 887 of the rollback profile failed, because `PromotionMonitor` assumed that a replica adopts its first generation at once, and so missed a peer's reply.

**A directory without log segments** had lost the id with its metadata, so its snapshot counted as the cluster's. If that was ahead in the same term, the leader stopped as reverted.
Storage now copies the id to the file `formation-id` once the metadata records a commit, and a start without a generation uses that copy. Before a commit, a disk can still change its id.
The snapshot was rejected as the place by reasoning: a directory may have none, and e15b2a44 must read it.

**Cost.** 8 bytes in the metadata, and in each heartbeat before its delta encoding. Without a leader or a majority, an empty disk waits up to 1 s for a conflicting id. The copy costs two fsyncs once, and storage decodes each metadata write.

**What remains.** Each has a test that is expected to fail:

- Two logs that both formed with a replica of an earlier release both have id 0.
- A directory that has lost `formation-id` as well as every log segment behaves as before the copy. So does one that lost its segments before this release ran on it. A further copy would only move that limit, and refusing every directory without an id would stop the cluster's own damaged ones, which must rejoin.

**Tests.** `SecondFormationTest.directoryOfTheFirstFormationStopsAndKeepsItsData` and `directoryOfTheFirstFormationStopsAlthoughItsLogIsLost` failed before their fixes. `OtherFormationTest` covers the rules, with the planted bugs `formation-id-ignored`, `other-formation-stops-cluster` and `empty-disk-joins-first-formation`.
The scripts are `directory_of_earlier_formation_diverges.py` and `check_second_formations.py`.

## An attempt for two logs with id 0

Each replica derived an id from the digest of the entry that raises the cluster version. `twoFormationsOfProtocol2AreDistinguishedAfterTheUpgrade` then passed.
But two simulator runs that pass without the change failed: a replica that lagged during the upgrade, and the cluster's own directory from before it, each stopped as another formation. The change is not in the product.
Admitting id 0 would save both, but also admits the other log's directory, unless that was upgraded too. And until the upgrade, e15b2a44 compares no id at all.
