# LOSS-54: an invalid promotion after a rollback (suspected)

**Found by** the simulator, in seed 64011472, as `INVALID_PROMOTION`. The run ends there, and shows no loss.

**How it showed.** A corrupt snapshot flagged a replica. It started twice without rejoining, and its volume was then rolled back without a reboot. It later cleared its flag without a rejoin entry.

**Cause.** Not established. By reading, the rollback restored the directory from before the corruption, and the replica repaired it to that directory's mark. That is safe if the flagged starts promised nothing. `DiskMonitor` forgets the original state at the second flagged start, so it would report this falsely.

Four more of the 100,000 seeds from 64000000 have this violation. 64071931 and 64082186 are untraced. In 64051712, a start on a wiped disk is killed at once, before the rollback. In 64053911, a leader is rolled back 19 ms after its election, and is promoted just after it installs a snapshot. The reading above does not explain that seed.

**Open.** The monitor is unchanged, because that reading was not confirmed.

**Test.** `CampaignTest.rolledBackReplicaVotesOnlyAfterItsRepair` is expected to fail. A change of the schedule can make it pass.

## Resolution

It was an error of the monitors in all five seeds.

- In four, a flagged or wiped start preceded the rollback, and `DiskMonitor` had forgotten the state that a repair must reach. It now keeps the last durable state that was neither flagged nor a copy, and drops it when a peer refuses the disk.
- In 64053911, `PromotionMonitor` judged the repair before a submitted reset was durable, although that reset's snapshot already was. It now counts that snapshot.

With only these changes on 30b2e9ac, the five seeds pass to their end. Later changes gave them other schedules, so `IntermediateStartTest` is the lasting test of a repair after a flagged start.
On the same tree, `INVALID_PROMOTION` still caught the four planted bugs `repair-*`, `rollback-not-detected`, `six-peers-verify-at-once` and `copy-verified-by-six`.
