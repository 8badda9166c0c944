# LOSS-15: `min_replication_quorum` was only a target

An independent tester of storage (a model) suspected it, and the tester of the leads (a model) showed it on real processes.

After a rolling restart with `min_replication_quorum: 4`, `w` stayed 3 while followers lagged. A sale was acknowledged on three replicas, and one rollback lost it.

## Cause

`QuorumChanger` kept the present `w` whenever the planned one exceeded the number of followers that had caught up, and the leader took commands regardless.

## Fix

The leader raises `w` to the minimum whatever the followers' lag and the plan, and appends no command until that entry is in its log.
The first attempt worked. The setting that counts is the leader's, so it holds once every replica has it.

## Cost

Writes wait for a fourth replica. The first leader with the setting takes commands one commit later.

## Tests

`NewMinimumQuorumTest`, whose first two tests failed before the fix. Planted bugs: `minimum-quorum-only-a-target`, `minimum-quorum-awaits-followers`.
The first of those survived the first test written for it, which submitted its order after a restart of all replicas. The test now uses a handoff.
The original script passed on real processes, in one run; its `--pin` variant ran only as a scenario.
