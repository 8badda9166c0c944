# LOSS-35: a rollback passes a mark whose writes keep failing (open)

The manual admitted it without a test. A developer (a model) reproduced it in the simulator.
seoul-1's runtime directory returns errors, and the replica keeps acknowledging. Its volume returns to a snapshot from after the first error, while the other two holders of a sale are dead. The sale was lost.

## Cause

The snapshot has reached the outdated mark. As in [LOSS-12](loss-12-rollback-without-evidence.md#what-no-fix-can-cover), nothing distinguishes the start from one after a plain crash.

## Why it is open

These were rejected by reasoning; none was built.

| Option | Objection |
|---|---|
| Acknowledging nothing without a written mark | It ends the loss. But a full or unusable runtime directory on seven machines then stops the writes of a healthy cluster, and on three its elections |
| Recording the error in the runtime directory | That write can fail too |
| Recording the error on the data volume | The snapshot can precede that record, and a plain crash would then count as a rollback |

`min_replication_quorum: 4` tolerates one such rollback, as it does for LOSS-12.

## Test

`VolumeRollbackTest.saleSurvivesARollbackWhileWritesOfTheMarkFail` is expected to fail. No run on real processes was made.
