# OTHER-8: late announcement

**Found by.** Independent testers of operations and clocks (models).

**Symptom.** An announcement was late by its wait for a leader, or by an NTP slew of the leader's clock.

**Cause.** The delay counted from the execution, on the leader's boot clock.

**Fix.** It counts from the ticket's time, in cluster time. The raw clock was rejected, because it drifts over 30 days. One case remains: after a restart of all replicas, the opening shifts by any change in the error of their median wall clock, and can then count as past. Nothing else measures that outage.

**Cost.** See LOSS-7.

**Test.** `AnnouncementDurabilityTest`, which catches `announcement-ignores-wait` and `cluster-time-from-one-clock`. `restartOfAllWithWrongWallClocksKeepsOpening` is expected to fail.

**Rerun.** Both scripts pass. The `step` and `wall` variants of the clock script were not run.
