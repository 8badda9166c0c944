# Cluster-wide settings live only in the log

**Problem.** A setting had two sources: each replica's file, and pins in the log. The rule was that the later one wins, so a replica had to date an edit of its file.
WRONG-29, 62, 71, 72 and 73 were eight rows about that date: a file that is written twice, a renamed directory, a `chmod`, a wall clock that is set, a slow reply.
Several pairs of them need opposite answers from the same `ctime` values, so each fix had moved the error. One log also gave different policies on different replicas.

**Decision.** `controller`, `leader`, `excluded_leaders`, `replication_quorum`, `min_replication_quorum` and `read_strategy` are replicated state (`OperatorState`).
A leader whose applied state lacks one appends `InitialSettings`. After that entry no file is consulted. The lease settings stay in files, since they assert something about one machine's clock.
This deleted `SettingsRounds`, `HostReports`, `DirectoryRenames`, three wire messages and one file of the data directory.

**Options.**

| Option | Why not |
|---|---|
| Files stay the default, and a pin holds until it is cleared | Replicas with different files still differ wherever nothing is pinned. `min_replication_quorum` would then depend on who leads |
| Refuse to start with a differing file | Every `controller pin` would make the next restart of each replica fail |
| Log the file's values with the leader's first entry, and combine them with old pins when applying | Needs no wait. But a restarted leader would log them again whenever it had not yet replayed the earlier entry, and the feed would not show the values in force |
| Log the policy in force, once the leader has applied its own first entry | Chosen. It costs one more commit in a cluster's life. Old pins keep their old rule until that entry, so an upgrade keeps exactly what was in force on the first leader |

**What the change exposed.**

- A restarted replica without a snapshot has its file's policy until it has replayed `InitialSettings`. As a leader it raised `w` to its file's minimum. It now changes `w`, and follows the controller, only after it has applied its first entry.
- `min_replication_quorum` can now rise while the cluster runs. A gateway can apply and acknowledge that entry before the leader has applied it, or before a new leader has. A command appended then would commit on 3. So a leader appends no command while its log has an unapplied entry that asks for more than the present `w`. That stops writes for one commit, only when the minimum really rises.
- `cluster up --set` applied to one start only. It now sends the difference from the last start as one `SetPolicy`.

**Cost.** Editing files no longer lowers a minimum that too few replicas can meet. It never could: lowering `w` takes a commit at the old `w`.
A pin of a lease setting, which only the embedding API could log, ends with the upgrade.

**Tests.** `SettingsEditTest`, `NewMinimumQuorumTest`, and `CompatibilityTest` for the pins of earlier releases.
