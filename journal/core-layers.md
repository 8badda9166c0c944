# The core has nine layers

**Problem.** `core` had 31 sibling packages, whose dependencies formed 22 levels. Their names did not show which could use which, and a test forbade only cycles.

| Option | Result |
|---|---|
| A design review's eight flat packages | They form cycles. `consensus` would hold both the shared state, which everything uses, and the leader, which uses nearly everything. `gateway` would hold `Request`, which the messages contain, and `read` the grantor, which the leader calls. `model` and `consensus` would each have about 80 files, and lose their package-private members |
| **Those eight names, plus `state`, with subpackages** | Chosen. The layers form a total order, which `ArchitectureTest` enforces |

Four things are placed otherwise than in the review, each to keep that order: the shared state is a layer below `execution`; requests, quorums and clocks are in `model`; leases are in `consensus`; and `Snapshotter` is in `execution`, since recovery and replication call it.
`core.tuning` keeps its name, because the embedding documentation has programs import `TuningPolicy`.

The move changed only packages, imports and names. It was one generated commit, made while nobody else edited the sources.

| Was | Is |
|---|---|
| `DiskMark`, `PeerMarks` | `DurableWatermark`, `PeerWatermarks` |
| `isFlagged` | `isRejoinRequired` |
| `WithholdingTimeout`, `withholdingNanos` | `VoteLeaseTimeout`, `voteLeaseNanos` |
| `LoopLoan`, `LoopBorrower`, `LendableLoop` | `EventLoopMigration`, `EventLoopMigrator`, `MigratableEventLoop` |

**Not done.** Comments, local variables, events and the manual still use the former words. `LocalState` is still shared and mutable, a disk's life cycle is still a set of flags, and heartbeats still mix liveness with telemetry.
