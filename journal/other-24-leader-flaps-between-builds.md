# OTHER-24: the leader alternated between the builds

Found by an independent tester of the rolling upgrade (a model).

## How it showed

Under constant load, the leader of a mixed cluster moved between Tokyo and Frankfurt every 8 s.

## Cause

`leases` is on by default in e15b2a44 and off now, so the builds cost plans differently.

## Fix

A leader without leases makes no move for a gain to a replica of protocol 2.

## Cost and what remains

Until the upgrade is complete the leader can stay in a slower region, also if `leases: false` is explicit. The script's `--unpinned` case was not rerun.

## Tests

`MixedProtocolTest.leaderWithoutLeasesMovesForGainOnlyToUpgradedReplica` passes. It was written with the fix, and not run without it. Its replicas run the new code and only report protocol 2.
`tools/reproductions/upgrade/leader_flaps_between_builds.py` passed in one run beside e15b2a44.
