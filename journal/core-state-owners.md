# Who may change the core's state

A design review found that most of `core` shared one mutable record, that a disk's life cycle was a set of flags, that heartbeats mixed liveness with telemetry,
and that there were too many messages and time constants. The aims were one owner for each state, about 35 messages and half the constants.

| | Before | After | Aim |
|---|---|---|---|
| Files that can change every shared state | 71 | 1 (`Replica`) | Met |
| States with one owning class | 0 of 9 | 1 of 9; each mutator has one caller, but for 9 | Missed |
| Fields of the disk's life cycle in `Recovery` | 4 booleans, a counter, a mark and a nullable repair | One of 6 states | Met |
| Classes with a protocol rule that reads the monitoring report | 7 | 0 | Met |
| Messages | 45 | 45 | Missed |
| Time constants | 202 | 181 | Missed |
| Lines of `core` | 38,688 | 39,620 | |

A time constant is a `static final` number with `NANOS`, `MILLIS` or `MICROS` in its name, sentinels and unit conversions aside. The review counted 194 by a narrower rule.

## Proof of equal behaviour

The simulator's digest covers the time of every delivery and the text of every event. It was the same before the first step and after the first, the second and the fourth:

| `sunlog simulate --count 60` | Digest |
|---|---|
| `--seed 1000` | `8c581a990b292ff7` |
| `--seed 2000 --profile rollbacks` | `4a16dfde5b0ec1de` |

A digest says nothing about the paths that these 120 seeds miss, and a new invariant can stop a replica on such a path. So the final code also ran 240 new seeds,
120 with rollbacks, and the scenarios. No seed failed, and 1,499 scenarios passed. The 23 planted bugs whose edits had to change were all caught by their own tests. Throughput was not measured.

## 1. Views and owners: 832 more lines

| Option | Verdict |
|---|---|
| A sealed view interface for each state, in `LocalState`; the class goes only to those who change it | Chosen. Calls keep their text, so only 11 of 610 planted bugs changed. The views are 514 lines |
| A read-only class with an inner writer | No repeated signatures, but each owner holds two variables, and every changing call is renamed. By reasoning |
| A writer for each role and state | One owner by construction, at about 20 classes that only delegate. By reasoning. Built only for execution (`ExecutionWriter`), which needs parts of two states |
| Only an architecture test | No new lines, but a constructor would not show what a class can change |

Files that hold a reference through which they can change the state:

| State | Before | After | Who |
|---|---|---|---|
| Log | 81 | 7 | `Replicator` for a leader, `Follower`, `RecoveryTakeover`, `ExecutionWriter`; `LeaderRole` and `HeartbeatExchange` for log time; `Replica` |
| Metadata | 73 | 12 | Nine classes of `recovery`, each for its own fields; `TermState`, `DiskWriter`, `Replica` |
| Term and leader | 78 | 12 | Four classes of elections, three of replication and leadership, three of `recovery`; `HeartbeatExchange`, `Replica` |
| Disk writer | 73 | 2 | `Replica`, `ExecutionWriter` |
| Peer table | 80 | 3 | `HeartbeatExchange`, `SlowReplicas`, `Replica` |
| Failure detector | 71 | 3 | `HeartbeatExchange`, `LeaderSuspicion`, `Replica` |
| Slow replicas | 71 | 3 | `LeaderRole`, `LeaderHealth`, `Replica` |
| Election history | 71 | 2 | `HeartbeatExchange`, `Replica` |
| Drain | 71 | 1 | `Replica` |

`Recovery` also gets two single operations as callbacks: truncating after the commit index, and forgetting a peer.

One class for each state was the wrong unit. Any message can raise the term, and a leader, a follower and a recovery all commit. A single owner would be a facade that the same classes call.
The unit is the mutator: `StateOwnershipTest` fails if one has a second calling class, and lists the nine exceptions. The worst is `observeTerm`, with five.

| Mutator | Calling classes before | After |
|---|---|---|
| Appending as the leader | 5 | 1 |
| `commitThrough` | 6 | 3 |
| `observeTerm` | 7 | 5 |
| `raiseWitnessedCommit` | 3 | 1 |

Three gaps remain. `LogView.getGrants` returns the mutable `GrantTable`, which the applied state uses too. Views can register listeners and continuations. And `getLogTimeMillis` raises a high-water mark when it is read.

### New invariants

| Where | Check |
|---|---|
| `Replicator` | Every append is in the current term, and before the handoff entry. Only 3 of 13 call sites had checked the latter, and none the former |
| `DiskWriter` | No write has an entry of a later term than its metadata. Only a submitted write completes. The durable index does not pass the submitted one |
| `TermState` | One vote in a term. No lease is longer than a restart's withholding. A vote lease ends early only while promises are suspended |
| `Metadata` | A repair raises the term before the other fields |
| `DiskLifeCycle` | Each transition is allowed, and agrees with the stored flag |

Two plausible checks are false by reasoning, and were left out. A takeover index can have two leaders, if a reverted machine hands off twice.
And an epoch's term can decrease, if an empty disk enters a later epoch and then hears of one for which it has voted.

## 2. The disk's life cycle: 147 more lines

`voter`, `promotionStarted`, `rejoinPending`, `stopping`, the stored flag and the repair had 64 combinations. `DiskState` has `Verifying`, `Flagged`, `Repairing`, `Promoting`, `Voter` and `Stopping`.

The review had proposed `Empty`, `Rejoining` and `Fenced`. An empty disk behaves exactly like a flagged one, and a fenced one throws and has no further state.
It had no `Promoting`, which is the one subtle state: a demotion during the promotion's fsync must cancel it, also if a second promotion has begun.

`copied` stays a flag in the metadata. It outlasts the promotion and can coexist with the other flag, so it would double the states.

## 3. Telemetry: 3 fewer lines

`MonitoringReport` said that safety does not depend on it. That was false: `OwnEntries`, `RevertDetector` and `CertainPrefix` read its commit index, and `EpochGuard` its leader.
So did the follower's liveness rule, `CatchUp` and `Router`. Someone who had thinned out "monitoring" would have broken the detection of reverted leaders.

The leader and the commit index are now fields of `Heartbeat`. The load has joined the rest in `Telemetry`, and `ArchitectureTest` lets only the controller's `Tuner`, the request rates for pacing and the election history read it.
The encoded size is the same. `Heartbeat` has 25 components, one more than before.

A separate, less frequent message was rejected by reasoning. The controller and pacing need the load at every heartbeat, and an election's winner needs its peers' fresh view of the lost leader.
It would double the periodic messages that go one way, and add a type.

## 4. Constants: 44 fewer lines

Twenty-seven constants became uses of six existing and six new ones. Each had the same value and the same reason as its replacement.

| Constant | Replaces those of |
|---|---|
| `FAILURE_TIMEOUT_NANOS`, formerly of the quorum check | A silent holder, a witness's release, a peer's log time |
| `RESEND_INTERVAL_NANOS` | A log tail, and two requests for the ends of terms |
| `CONNECT_TIMEOUT_NANOS` | Disk verification, catching up, a peer's clock |
| `LEADER_CHANGE_TIMEOUT_NANOS` | An epoch's identification, a slow leader's exclusion, a yielding candidate, a handoff's retransmission |
| `MAX_HEARTBEAT_INTERVAL_NANOS` | Three copies of twice the interval |
| `SUSPICION_TIMEOUT_NANOS`, `ABSENCE_TIMEOUT_NANOS`, `LinkProbe.MIN_INTERVAL_NANOS` | Two each |
| The heartbeat interval; the contact and request timeouts; a peer clock's lag | Five aliases and copies |

The aim is missed because the rest belong to different mechanisms:

| Mechanisms | Constants |
|---|---|
| Shared timeouts | 16 |
| Elections, failure detection, status | 19 |
| Recovery | 11 |
| A leader's windows and health; pacing and relays | 32 |
| Slow replicas and other reports of peers | 19 |
| Transfers and the feed | 22 |
| Gateway, execution, load | 30 |
| Clocks and the log | 18 |
| Leases, reads, administration | 14 |

They have only about 50 distinct values, and 24 are 1 s. Merging by value would meet the aim with no change of behaviour, but tuning a feed's retry would then move an election.
Halving the count honestly means deleting mechanisms, such as the bandwidth probes or the slow-replica comparison.

## 5. Messages: none merged

With the [derived codec](derived-codec.md), a message costs its record, one line of the codec and one `case`. A merge saves lines only if it removes a mechanism.
Three pairs have the same component types, and none of them the same job: a probe's request and receipt, `ReleaseRequest` and `Release`, `FeedPin` and `TermEndsRequest`.

| Candidate | Saves | Why not |
|---|---|---|
| `FeedPin` as a field of the heartbeat | 1 message, 1 constant and 20 lines, in a prototype that was only compiled | A rare message's field would be in every heartbeat. The pin would leave within 100 ms instead of 10, while it races the retention that fails the backup |
| `TransferReport` as such a field | 1 message; by reasoning no timer | It goes only to unelectable peers. At the others it could block votes |
| Log tails as a `TransferObject` | 2 messages, and part of 314 lines | The one real duplicate. But a tail is uncommitted, changes during the transfer and must not need the sender's disk, and a rollback's safety rests on it. It needs its own model and campaign |
| The digest request and reply | 2 messages and 266 lines | They compare logs of earlier releases. They can go when those are no longer upgraded |
| The four messages of link probes | 4 messages and 329 lines | Only by deleting the probes |
| Ends of terms as a `TransferObject`; `CatchUpReply` as a rejection; a relayed append as an append | 4 messages | Each needs a new discriminator, so only the count would fall |

All of these together would leave 31, and the first three 41.
