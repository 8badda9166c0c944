# HANG-78: a start before the mount makes the intact directory a copy

An independent tester of the core and one of the operator's tools (both models) found it on real processes. It is a regression of the fix of [LOSS-33](loss-33-snapshot-with-earlier-identity.md).
A replica starts once on the empty mount point, and then on its intact volume. It logged `DISK_COPY_DETECTED` and needed all peers, so seven intact replicas elected no leader.

## Cause

Every start named its mark as the latest one, although a flagged or copied directory has promised nothing.
The same mistake was in the retirement of a mark: one start on an old volume snapshot made the intact volume count as damaged.

## Fix

`ExternalMark.recordPromise` takes both steps. It runs after the fsync of the first metadata that lets the start vote or acknowledge as a voter, and before that write counts as durable.
`PromiseDetector` recognizes that metadata: it is neither flagged nor copied, or it has a promotion or a new vote in an election by all replicas.

Until then, an earlier mark can still serve the repair of a rollback. It cannot once another mark is the latest.
A first design also named the mark at the start of any directory that had ever rejoined. It was rejected by reasoning, as a copy has rejoined too.

## Cost

The storage decodes the metadata of its writes until the first promise, and that write waits for the runtime directory's files. This was not measured.
If a flagged replica restarts before it rejoins, its earlier mark is not retired. A snapshot that has reached that mark then counts as a copy instead of as damaged, as after a wipe.

## Tests

`IntermediateStartTest.intactVolumeVotesAfterStartsThatNeverVoted` failed before the fix. `PromiseDetectorTest` covers each kind of metadata.
Planted bugs: `every-start-is-a-promise` and `promise-not-recorded`.
Scripts: `rollback/unmounted_volume_blocks_election.py` and `upgrade/remounted_volumes_count_as_copies.py`.

## A kill before `recordPromise`

A kill after the promotion's fsync and before `recordPromise` was suspected to leave a voter whose mark is not the latest. It does not:

- The killed start has promised nothing, because the write was never reported as durable.
- Every start is a learner, and writes a promotion of its own. A unanimous vote needs a term after the start's. `PromiseDetector` recognizes both.
- The mark that the killed start replaced is never retired. A directory that has reached it still counts as a copy, as under Cost.

The next start finds another latest mark, and so counts as a copy: it needs all peers or a leader.
`IntermediateStartTest.saleSurvivesTheFirstVolumeAfterAKillBetweenARejoinAndItsLatestMark` builds that state by restoring the runtime directory from before the rejoin. It passed without a change.
