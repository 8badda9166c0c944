# HANG-62: pipelined embedded commands expire without a fault

**Found by.** An independent tester of the embedding and gateway fixes (a model). It is a regression of c27ae7b5, which gave embedded clusters a memory budget.

**Symptom.** With heaps of 512 MiB, one `AsyncNodeSession` submitted 1,000 commands of 50 kB with results of 50 kB. 122 to 205 ended as `SessionExpired` before their timeout. The feed had none of the 122.

**Cause.** The session numbered 1,024 commands at once, but the gateway admitted only 16 MiB, and the refused ones were retried in random order. A low sequence in backoff held `firstUnansweredSequence` back, so delivered results stayed in the session table. Their eviction raised `firstKeptSequence` above sequences that had never run.

**Fix.** The window is also full at 4 MiB of commands, half of what a gateway with the smallest heap admits. Answered commands count until every earlier one is done. It was the only attempt.

**Cost.** One session commits at most about 4 MiB of commands per commit latency. Commands of up to 4 KiB are unaffected.

**Test.** `SessionOutcomeTest.windowOfLargeCommandsFitsThePendingBytesOfTheSmallestHeap` fails without the fix. `tools/reproductions/clients/pipelined_commands_expire_under_budget.py` passes with each of the three loads that failed.

## Several sessions

The bound is per session, so reading the code suggested that several sessions still overload a gateway. On real processes, all of 16 sessions with 200 such commands each had expired ones.

**Fix.** A session starts no command while its newest one waits for a retry. The gateway refuses a write during its submission, so a session's commands are now admitted in the order of their sequences. No result is then kept above a refused sequence.

**Rejected by reasoning.** One window for all sessions of a node ignores other callers, and caps a large heap's throughput. A new sequence for an expired command could run it twice, as `overloaded` does not prove that it never ran.

**Cost.** A refusal pauses the session for its backoff, 10 ms at first and up to 1 s. A command that a fault delays after its admission can still be overtaken.

**Test.** `SessionOutcomeTest.noSequenceOvertakesOneThatTheGatewayRefused` and `several_sessions_expire_under_budget.py` failed before, and pass.

**What remains.** `SessionOutcomeTest.commandThatIsDelayedAfterItsAdmissionDoesNotExpire` is expected to fail. The caller gets an unknown outcome, so no answer is wrong.
A fix needs the replicated table to remember which sequences below an evicted result never ran, which changes its eviction rule and its snapshot. It was not tried.
