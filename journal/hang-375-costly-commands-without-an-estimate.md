# HANG-375: costly commands without an estimate stop writes for minutes

**Open.** A fix was built and rejected. [Admission](admission.md#execution-cost) argues that none is complete. **Found by** independent testers as HANG-30 and HANG-53, and listed again by a review (all models), because the ported test had gained an estimate.

**Symptom.** An embedded state machine without `estimateCommandNanos` gets up to 3,072 costly commands that resemble its recent cheap ones: 123 s at 40 ms each. 4,000 results of 1 MB made another replica's request time out after 15 s.

**Cause.** The leader learns a command's cost only after its commit, sizes its window from earlier commands of that kind, and must run all that it has committed.

**Attempt.** `AppendWindow` counted every command without an estimate as unmeasured, and admitted 200 of those at a time. In the simulator:

| | Now | At most 200 |
|---|---|---|
| Writes resume within 10 s of 3,000 commands of 40 ms | No | Yes |
| 10,000 cheap records are answered after | 0.17 s | 1.73 s |

So every such state machine, and the inventory's `AppendRecord`, would be limited to 200 commands for each commit: 5,800 a second there. `burstOfCheapCommandsNeedsOnlyAFewRoundTrips` fails.
It is no fix either. Commands of up to 500 ms are allowed, and 200 of those take 100 s. Only a window of 16 keeps the 10 s, at 460 commands a second.

| Other option | Why not |
|---|---|
| Tell kinds apart by their exact length | It would pass the simulator's test, whose commands differ by one byte, and help no command whose cost is in its content |
| Let the leader cancel committed commands in a later entry | No replica could run a command before that entry's commit, so every write would take two |
| Require the estimate | Existing state machines would no longer compile, and a constant one has the same window |

**Tests.** `SlowCommandTest.writesResumeAfterCostlyCommandsThatResembleCheapOnes` is expected to fail. So is the restored original on real processes, `EmbeddedTest.test_large_results_without_an_estimate_do_not_stop_the_client_of_another_replica`.
