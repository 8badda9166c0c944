# LOSS-25: an announcement from before the upgrade was lost

Found by an independent tester of the rolling upgrade (a model).

## How it showed

It survived the rolling upgrade, but not a later restart of all replicas.

## Cause

Only sales that were announced under protocol 3 had their opening in the log.

## Fix

Once protocol 3 is applied, the leader appends the controller's other sales, and then removes the copies in memory.

## Cost and what remains

A sale that opens within seconds of the version's rise stays in memory only. Before the rise, a restart of all replicas erases announcements, as in e15b2a44.

## Tests

`MixedProtocolTest.announcementFromBeforeUpgradeSurvivesRestartOfAllReplicas` passes. It was written with the fix, and not run without it. Its replicas run the new code and only report protocol 2.
`tools/reproductions/upgrade/announcement_before_upgrade_is_lost.py` passed in one run beside e15b2a44.
