# Independent test of the speed changes

A model that wrote none of them read the changes from 4ffb140a to 4cc1d4d1: the inventory's and the sessions' speed changes, the Java client's handling of outages, and the fixes of WRONG-491, LOSS-262, LOSS-313, WRONG-479 and WRONG-450.
It looked for lost data, wrong answers, diverging replicas and crashes, and **found none**. Ten cores were shared with other work, so latency and availability were not judged.

## On real processes

The recorded runs used the checker of `tools/audit/load` with random faults, on nine replicas. Every run evicted events. None showed a lost or repeated write, a wrong read, a differing feed or an unexpected exit.

| Run | Commit | Checked | Result |
|---|---|---|---|
| Recorded, 256 MiB: kills, pauses, cuts, damage, a wipe, a stop of all | a1c44088 | 287,000 answered writes, 972,000 reads | The report failed on the planned changes, during which the cores were saturated. Its 2,665 `session_expired` answers pass once the checker is told that this heap keeps 32,768 client ids |
| Recorded, 512 MiB: handoffs, overload, gateways, links, wipes, a kill of all | 4cc1d4d1 | 434,000 and 1,388,000 | The report failed on four write gaps of 11 to 24 s, while two other tests ran on the same cores. After the restore, 122 resends were `session_expired`: exactly the oldest ones, as a small heap allows |
| Recorded, 1 GiB, with no other test of this list beside its faults: handoffs, elections, rollbacks, two kills of all | 4cc1d4d1 | 258,000 and 943,000 | Passed every check |
| 300 events of 20,000 to 140,000 seats on three replicas of 256 MiB, with kills, pauses and a wipe. Orders, failing transactions, groups, owners, and lists by event and by buyer at single replicas | 4cc1d4d1 | 92,000 answers in two runs, against an exact model | No wrong answer, and no false report of damage |
| Rolling upgrade of five replicas of 256 MiB from 0.1.0, under `tools/audit/record.py`. While mixed: a kill of all, and a wipe and snapshot install under each release | a1c44088 | 102,000 writes, 130,000 reads, and 5,241 further orders at each replica | Passed |
| New Java and TypeScript clients whose first addresses are another cluster's, 120 ms nearer than their own | 4cc1d4d1 | 14 writes, with 6 lists of addresses | None took effect in the other cluster |
| The reproductions of three earlier bugs: a heap exhausted by changed events or by cold reads, and an unrepaired event | 4cc1d4d1 | One run each | Passed |

## In one process

A paged inventory of a1c44088 ran random commands with prefetching, while three threads queried and loaded, and a fourth saved snapshots and invalidated the previous one. It spilled throughout. An inventory of an earlier commit was the reference.

| Reference | Seeds of 12,000 commands | Equal |
|---|---|---|
| 4ffb140a | 407 | Results, 3.2 million answers, modelled sizes, due commands and the snapshots' bytes |
| 0.1.0, under inventory version 3 | 139 | Results and 1.1 million answers |

A suspicion about LOSS-313 was refuted in the simulator: a replica that starts empty has no `OriginalLog`, but it abstains, and so fences nobody.

## Changed tests

| Test | Verdict |
|---|---|
| `OtherClusterTest.newClientDoesNotUseAnotherClusterThatAnswersFirst` | Accepted: it now runs the client, and counts the other cluster's requests. What remains of WRONG-450 has its own expected failure |
| `RouterTest.sendsEverythingToRestartedGatewayThatHasNoNeighbor` | Accepted: the return over 2 s is the intended change, and the former assertion remains for a restart of all |
| `PagedStateTest` | Accepted: it hangs all four load queues instead of the one |
| `TimeSearchTest.timeBeforeAllClocksStepBackForGoodIsExactOrRefused` | New, and would pass if every time were refused. The tests beside it require exact indexes |

No other assertion was removed or weakened.

## Leads, by reading only

- **[LOSS-262](loss-262-former-leader-discards-its-copy.md)'s replaced state can have two owners.** `Applier.saveUnconfirmedRecords` waits for query tasks, but not for the cold queries that `StateLoads` still holds. Their `reserveForQuery` would evict from the old state on the execution thread, while the snapshot thread applies entries to it. That needs a former leader with undecided entries, an urgent install, and a query that waits for a load or a repair.
- **Early eviction widens an old race.** A query on a client loop tests for residency before it takes its lock. If the event is evicted in between, it loads while it holds the lock, and a damaged event then makes the read a refusal instead of a wait for the repair.
  Fixed: it tests under the lock, and a query that fails while its event is on disk waits for a load. An eviction takes no such lock, so a query can still load an intact event itself, in a window of under a microsecond. `PagedApplierTest` has the case.
- **The row of [WRONG-450](wrong-450-new-client-trusts-first-endpoint.md) is slightly too narrow.** After 1 s a client also uses the other cluster if some of its own endpoints have answered, but fewer than the other's.
- **A replay queues up to 32,768 indexes if the state was small before them.** An attempt to exhaust a heap that way, with 16,000 new events, did not reach the path: the lagging replica installed a snapshot instead.
  Fixed: each new event keeps about 1 KiB outside the spill, so that was up to 32 MiB. The queue now has one index for each 32 KiB of heap, which changes nothing from 1 GiB on. `PagedApplierTest` counts them.

## Not checked

- WRONG-491 and WRONG-479 were only read. No clock was altered.
- The schedules of LOSS-262 and LOSS-313 on real processes.
- Rates above 30,000 requests a second, and so the pacing and the lending of client loops under a surge. The client's queue after a region's loss was only read, since no fault was aimed at a whole region.
- TLS, leases, embedded state machines, power losses, and processors with a weaker memory order than x86.
