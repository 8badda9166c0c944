# CHECK-1: the simulator excused losses with a connected holder

A reviewer of the changed tests (a model) found it; see [that review](review-of-changed-tests.md). The audit had excused the real loss of seed 11491.

`RollbackAudit` repeated the protocol's own rule, that a holder which cannot be elected counts as unreachable. `CampaignTest` tolerated 5 excused seeds of 2,000, and 1 of 200.

The audit now excuses no vote while any holder replies to the voter, and no rollback that leaves the mark outside the volume, whether or not the replica noticed it.
`CampaignTest` tolerates no excused seed. If one ever reaches the [case that remains](loss-12-rollback-without-evidence.md), it fails and must be traced by hand.

`RollbackAuditTest` checks the rule for replying holders. With the fixes, 1,200 seeds of the rollback profile and 2,000 standard seeds had no failure and no excused run.
