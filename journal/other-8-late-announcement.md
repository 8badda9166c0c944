# OTHER-8: late announcement

**Found by.** Independent testers of operations and clocks (models).

**Symptom.** An announcement was late by its wait for a leader, or by an NTP slew of the leader's clock.

**Cause.** The delay counted from the execution, on the leader's boot clock.

**Fix.** It counts from the ticket's time, in cluster time. The raw clock was rejected, because it drifts over 30 days. One case remains: after a restart of all replicas, the opening shifts by any change in the error of their median wall clock, and can then count as past. Nothing else measures that outage.

**Cost.** See LOSS-7.

**Test.** `AnnouncementDurabilityTest`, which catches `announcement-ignores-wait` and `cluster-time-from-one-clock`. `restartOfAllWithWrongWallClocksKeepsOpening` is expected to fail.

**Rerun.** Both scripts pass. The `step` and `wall` variants of the clock script were not run.

## Wall clocks that are wrong before the restart

A wall clock that was set between the start of the cluster time and a restart of all shifted the opening too. While a sale is ahead, each replica now saves the cluster time's offset from its wall clock whenever it changes by a second, and starts from it. `restartOfAllKeepsOpeningIfMostWallClocksWereSetBeforeIt` failed before, by 120 s. The planted bug is `wall-clock-offset-not-saved`. It costs 32 bytes of metadata, which e15b2a44 ignores.

What remains is a change of most wall clocks during the outage, including the correction of clocks that were wrong before it. Across a reboot that has no fix: an outage of 1 minute in which the clocks gain an hour leaves the same disks and clock readings as one of 61 minutes. The expected failure is such a run, as the simulator gives each start new clocks.

Without a reboot the boot clocks show that the two kinds of clock disagree, but not which is right. Machines that are paused for an hour with their clocks stopped, and whose wall clocks are then corrected, give the same readings as wall clocks that gain an hour. Following the boot clocks would only move the error to that run.

## A sale that had opened

An independent tester of the rollback repair (a model) set the wall clocks back, let a sale open, and restarted all replicas. The sale was announced again, because the saved offset had been dropped at the opening.
It now stays until the opening has passed on the wall clock too. `openedSaleDoesNotReturnIfTheWallClocksWereSetBackBeforeARestartOfAll` failed before, and `past_sale_returns_after_restart.py` passes.
