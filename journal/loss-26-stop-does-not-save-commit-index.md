# LOSS-26: a recovery discarded writes from just before an orderly stop

**Found by.** A developer of the examples (a model), in a test of a checkout after a recovery.

**Symptom.** A replica acknowledged writes and was closed. A recovery from its directory alone kept the log through index 0.

**Cause.** The commit index was saved every second, but not at a stop. Since the fix of [WRONG-2](wrong-2-recovery-commits-deposed-tail.md), a recovery with at most `f` survivors discards the entries after it.

**Fix.** Unless it stops for a failure, the protocol loop makes its log and then its commit index durable before it closes. That first fix left the same loss after a kill. So a thread now also overwrites the file `commit-position` after each commit, at most once a millisecond and without an fsync. The maintenance syncs it every 100 ms. A start commits its log through that position if the log has entries of its term.

**Attempts and alternatives.** These were rejected by reasoning:

- Saving it in the drain: an embedded replica may close without one, and a draining replica still acknowledges writes.
- Metadata in every log frame: up to 1 KiB more for each, and a further fsync before the next write of an idle log.
- The last feed record as evidence: it is written every 20 ms, and a start deletes it.
- The mark in the runtime directory: a new container lacks it.

**Cost.** One more thread and file, up to 1,000 small writes and 10 fsyncs a second. The effect on throughput was not measured. A stop waits for about two more fsyncs, for at most 5 s.

**What remains.** A recovery from at most `f` disks still discards an acknowledged write whose commit no survivor had learned: about a round trip of writes, 1 ms more after a kill, and 100 ms more after a power loss. The round trip cannot be removed. Such a survivor's disk is byte for byte the same if the leader was deposed instead, and a later one acknowledged another order at that index. An order's id is its index, so keeping the entry is WRONG-2 in one history, and discarding it is this loss in the other. The dry run names the entries, and they are kept in a `discarded-N` file. `RecoveryTailTest.onlySurvivorKeepsTheSaleWhoseCommitItNeverLearned` is expected to fail.

**Tests.** `OrderlyStopTest` failed before the first fix. `RecoveryTailTest.onlySurvivorKeepsTheSalesFromJustBeforeItsKill` and `onlySurvivorKeepsTheSalesFromBeforeItsLastMaintenanceAfterPowerLoss`; planted bugs `start-ignores-commit-position` and `commit-position-not-synced`. Both bugs survived the first version of these tests, whose last sale happened to precede a save of the metadata. `CheckoutContract.refundsACompletedCheckoutWhoseOrderARecoveryLost` again requires the event to survive.
