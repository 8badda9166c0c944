# Review of background execution, resending and the handoff's last commits

A model that wrote none of it read 4651520..cf204e1 for wrong answers, lost or reordered writes, leaks, deadlocks and
unbounded queues. It found one liveness bug and no safety bug. Races between threads were judged by reading; no race detector ran.

## Findings

**A proxy never repeated its own lost write (fixed).** `ResendPolicy` repeats a write if a later one of the gateway's own
clients is answered, or if the route answers nothing. Answers to proxied writes counted as progress, but not as order, so they
suppressed both rules. With one lost proposal, no later own write and 10 proxied writes a second, the write ended as `unknown`
after 5 s in a healthy cluster. Proxied writes no longer count as progress. The price: an own write behind a long queue of only
proxied writes is copied once for each resend interval. Test: `ResendTest.lostWriteOfProxyIsRepeatedWhileOnlyProxiedWritesAreAnswered`.

**`snapshot-during-batch` survived because its edit changed nothing (restored).** The guess was that sessions hid it. But a
snapshot becomes due only when a batch is published, and the same flush captures it before the next batch starts; a completed
save schedules the next one a full interval later. So the removed `isIdle()` test never decides. The bug now also swaps those
two steps of the flush, and `restartsFromSnapshotsTakenUnderLoad` catches it: an entry is `EXECUTED`, and `DUPLICATE` at its replay.

**A backup could be captured from a replica that is stopping on an exception (fixed in 63a5edc, with `ApplierTest`).** A barrier must be
answered, and then the state machine must throw in an inline batch of the same iteration. That needs a proxy's reply, or the
flush in which the replica stops using the execution thread. The backup then holds a part of that batch.

**The heartbeat gained two fields under wire version 1.** Builds from before and after d839ed1 cannot share a cluster, and the
handshake does not say so.

## What was found sound

| Change | Why |
|---|---|
| Execution thread | A batch touches only the state machine, the sessions and immutable entries. The protocol thread reaches the first two only when idle, or after waiting (backup, snapshot install). Status and metrics read published fields, and scopes use a second instance. An exception is thrown again at every wait. Truncation and eviction cannot reach a running batch |
| Reads in batches | A conflict test and its query see the same state, as a queued read precedes every entry. A deferred regional read checks its grant, lease and intents when it leaves the bounded queue, after the other replica's confirmation |
| Former leader's commits (c950ac2, cf204e1) | They stay below the handoff entry, in the same term, in which nothing is truncated. The log may show a successor's smaller quorum, but that is appended only after the successor's first entry, and so every earlier one, is committed. The successor acknowledges only matched, durable entries |
| Resending | Every request ends after 5 s, as `unknown`. No new path reports a failure |
| Election by distance | It orders only equal logs, and changes no vote rule. Entries wait for the nearest followers only while a flush is scheduled for those |
| `LeaderAffinity` | It moves only first attempts, among equally near gateways, with a queue of 32. Concurrent writes of a session were never ordered |
| `Pacing`, `RequestRates` | A rate of 0 gives an infinite interval, which every caller bounds |
| `GrantPlanner` | It cannot flap under steady demand. The alternative's predicted gain must exceed the holder's measured one, and a prediction never exceeds the measurement, so the reverse move cannot qualify |
| Feed sync step | Only the step's size changed |
| First write's gap (af49be0) | It omits only the wait for a region's first acknowledgement, which `longest_write_gap_ms` still reports. A real gap is hidden only if it is that wait, and the benchmark sees the handoff over 0.5 s after it ended |

## Changed tests

| Test | Verdict |
|---|---|
| `DisasterRecoveryTest` | As strict in what it guards: one election, and the sale survives. The winner is now one of the two replicas nearest to the lost leader. Jitter decides between them: 2 and 4 of 6 seeds |
| `ReplayTest` | As strict. Its assertions are unchanged, and the new rule only forces the winner that they need. It fails without the handoff during a replay. Without the rule, a peer wins in 3 of 6 seeds, and writes resume in all 6 |
| `ReadPacerTest` | As strict: exact values for the new divisor, and one more row. It pins a tuning choice, not a promise |
| `BackgroundExecutionTest` | Stricter: it checks each read against its index, and catches `queries-after-entries`. A wrong comment on when snapshots are due was removed |
| `LauncherTest`, `RollingRestartTest`, `RouterTest`, `ConflictIndexTest`, `TrafficTotalsTest`, `MessageGenerator`, `AnnouncementTest`, `CommandProcesses`, `MonitoredCluster` | The same assertions, with new helpers, parameters or names |
| All others | Only additions |
