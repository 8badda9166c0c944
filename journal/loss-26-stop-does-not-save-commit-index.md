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

**What remains.** A recovery still discards an acknowledged write whose commit no survivor had learned, if the survivors cannot exclude a later leader: about a round trip of writes, 1 ms more after a kill, and 100 ms more after a power loss.
`RecoveryTailTest.onlySurvivorKeepsTheSaleWhoseCommitItNeverLearned` is expected to fail. [LOSS-40](loss-40-own-election-discards-sale.md) was a case with evidence that the plan did not use.

**Why no fix is possible.** A follower stores Ada's order at index i, and is killed. Then all other disks are lost, after one of two continuations:

| Run | Meanwhile | The recovery must |
|---|---|---|
| A | A third replica stores the order, and the leader acknowledges it | Keep the order, with id i |
| B | The leader dies too. The other seven elect one, and sell the seat to Bob with id i. Ada's retry is `rejected` | Not execute Ada's order at any index, as she was told that it failed. Id i must not name it |

`UncommittedTailTest.survivorsDiskIsTheSameWhetherItsLastSaleIsAcknowledgedOrRejected` runs both, and finds the survivor's files equal byte for byte. So executing the tail at new indexes is wrong in B too.
Nor can the survivor know that its term is the highest: any `f` disks leave an election quorum outside them.

**The discarded writes.** Both steps of `sunlog recover` now say how to print them. `UncommittedTailTest.discardedSaleIsReportedAndStaysReadable` reads the sale from the `discarded-N` file.
The first attempt named their indexes in the confirmation too. It failed, because a replica other than the winner can answer that request.

**Tests.** `OrderlyStopTest` failed before the first fix. `RecoveryTailTest.onlySurvivorKeepsTheSalesFromJustBeforeItsKill` and `onlySurvivorKeepsTheSalesFromBeforeItsLastMaintenanceAfterPowerLoss`; planted bugs `start-ignores-commit-position` and `commit-position-not-synced`. Both bugs survived the first version of these tests, whose last sale happened to precede a save of the metadata. `CheckoutContract.refundsACompletedCheckoutWhoseOrderARecoveryLost` again requires the event to survive.
