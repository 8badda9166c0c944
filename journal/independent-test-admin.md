# Independent test of the upgrade, the settings and operators' changes

An independent tester (a model) that wrote none of this code ran these checks, on six cores of a busy machine.

## Found

| Finding | How | Decision |
|---|---|---|
| A write that was submitted after `min_replication_quorum: 4` was acknowledged committed on 3 replicas | By reading `QuorumChanger`, then in the simulator | Fixed |
| A replica with round trips of 2 s to all peers was ready, and all its writes timed out. 30b2e9ac does the same | The author's note. It shows only on an idle cluster: under load the replica lags, and is not ready | Fixed |
| A leader whose wall clock was fast deleted a pending announcement | By reading `SaleSchedule`, then in the simulator | Bounded |
| A log that e15b2a44 forked replaces an acknowledged sale after the upgrade | The author's note, then in the simulator | Open: LOSS-130 |
| Writes resume later if the target of an idle cluster's move fails | The same probe on both releases | Open: OTHER-130 |

**The minimum.** The leader held commands back only for an entry that asked for more than the `w` of its append. The controller can lower `w` right after that,
and a follower can acknowledge the change before the leader has applied it. The leader now compares each unapplied minimum with the present `w`.
The first test never let `w` fall, and four more passed without the fix: the two steps of the quorum change committed the change together with the slow command, or the execution window
held the write back, or a follower executed the slow command. The sixth showed it.

**The distant replica.** Its peers exclude it, and dropped its proposals and proxied batches. It now applies their rule to itself, and uses a proxy, and they accept its proxied batches.
Reporting only that it is not ready was not tried: under load it already did, and its writes timed out as well.

**The announcement.** A leader that is an hour fast counts a sale in ten minutes as past. It then accepted a 65th, which evicted that one. The state now has 192 slots for the limit of 64.
No rule without a clock tells a past sale from a pending one, so a wrong leader that accepts 129 more than the limit still evicts one.
A leader with a slow clock that hands off in the last 2 s before an opening also makes its successor miss that move. That was left: it costs only latency, as the documentation says of a wrong clock.

**LOSS-130.** It is this release that commits the forked entries, so it counts as its bug. Detection needs the record that a replica wrote its own last entries, which e15b2a44 lacks.
None of these was built: assuming it for every old directory would also make the holders of the real sale truncate it; the leader's first entry is usually compacted; and a peer's commit index
decides only if a running peer has learnt of the commit. The upgrade guide says to empty that directory, and a passing test covers that step.

## Tests that depended on a phase

| Time from the target's failure to the first commit | Idle, ten phases | Loaded, three phases |
|---|---|---|
| 30b2e9ac | 845 to 949 ms | 953 to 958 ms |
| This release | 956 to 966 ms | Not measured |

So `FailoverTest`'s limit of 950 ms held at every idle phase of 30b2e9ac, and replacing the operator by the controller hid a regression of up to 120 ms. The test is restored as an expected failure,
and another bounds five phases by 970 ms. A fix would have to start the handoff before the move's commit is announced.

`CpuStarvationTest.starvedVoterMakesNoPromiseInTheSecondsBeforeItsVote` was wrong. The first guess was that the promises end later at some phases, and they do: after 0.9 to 1.3 s, but always before its window.
What failed it were promises to the new leader, between the election and the write's answer. It now stops recording at the election, keeps its timing, and runs at ten phases.

`ReleasedClusterTest` now reads both announcements from each upgraded directory, whatever the date. `OperatorMonitor` skipped all reads of a run with a recovery, and now checks those after a later change.

## Passed

| Check | Count |
|---|---|
| `check_interrupted_restart.py`, 3 replicas, from cffc894, e15b2a44 and 30b2e9ac: a kill of the old release, three kills of the first start, an absent leader, an emptied one, a rolling restart, differing files | 18 upgrades, 36,420 orders |
| `check_operator_changes.py`, 7 replicas, 10 faults. Three earlier runs ended in errors of the script | 1,547 changes, 1,548 reads, 1,583 orders; 5 raises of the minimum |
| The sources of 30b2e9ac's examples, compiled against the new jars: checkout, arena, and counters on new and on old directories | 1 run each |
| Its JavaScript checkout with its `.proto` files, also across a restore | 7 runs |

OTHER-8 and OTHER-58 are changes of the contract, not fixes. The design decides both, and `docs/guarantees.md` states them.

## Not checked

Upgrades of more than 3 replicas, with a power loss, or during a recovery. The three fixes ran only in the simulator; no real run provoked their faults.
