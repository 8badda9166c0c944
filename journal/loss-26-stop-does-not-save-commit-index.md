# LOSS-26: a recovery discarded writes from just before an orderly stop

**Found by.** A developer of the examples (a model), in a test of a checkout after a recovery.

**Symptom.** A replica acknowledged writes and was closed. A recovery from its directory alone kept the log through index 0.

**Cause.** The commit index was saved every second, but not at a stop. Since the fix of [WRONG-2](wrong-2-recovery-commits-deposed-tail.md), a recovery with at most `f` survivors discards the entries after it.

**Fix.** Unless it stops for a failure, the protocol loop makes its log and then its commit index durable before it closes.

**Attempts and alternatives.** Saving it in the drain was rejected by reasoning: an embedded replica may close without one, and a draining replica still acknowledges writes.

**Cost and limits.** A stop waits for about two more fsyncs, for at most 5 s. After a kill, the saved index still trails by up to 1 s, and a follower saves only the commits of which it has heard.

**Tests.** `OrderlyStopTest` failed before the fix. It has real sockets and files in one process; the case was not run on separate processes.
