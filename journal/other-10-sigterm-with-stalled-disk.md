# OTHER-10: SIGTERM took 31 s with a stalled disk

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The replica exited with 1 after 31.4 s.

**Cause.** The stop waited 30 s for the disk threads.

**Fix.** `serve` halts with exit code 0 after 9.5 s, as a kill is safe at any time.

**Cost and limits.** A drain that needs both of its steps' timeouts is cut short by 0.5 s. An embedded replica's `close` still waits 30 s.

**Tests.** `StalledDiskStopTest`, on a real process. It was written after the fix, and was not run without it.

**Rerun.** `sigterm_exceeds_deadline.py` passes (one run).
