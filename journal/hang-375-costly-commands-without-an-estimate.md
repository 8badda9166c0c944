# HANG-375: costly commands without an estimate stop writes for minutes

**Open.** No fix has been attempted since [admission](admission.md#execution-cost), which argues that none is complete. **Found by** independent testers as HANG-30 and HANG-53, and listed again by a review (all models), because the ported test had gained an estimate.

**Symptom.** An embedded state machine without `estimateCommandNanos` gets up to 3,072 costly commands that resemble its recent cheap ones: 123 s at 40 ms each. 4,000 results of 1 MB made another replica's request time out after 15 s.

**Cause.** The leader learns a command's cost only after its commit, sizes its window from earlier commands of that kind, and must run all that it has committed.

**Suggested fix.** Require the estimate, or give a state machine without one a small window. The second lowers its highest rate.

**Tests.** `SlowCommandTest.writesResumeAfterCostlyCommandsThatResembleCheapOnes` is expected to fail. So is the restored original on real processes, `EmbeddedTest.test_large_results_without_an_estimate_do_not_stop_the_client_of_another_replica`.
