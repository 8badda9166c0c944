# CRASH-22: a commit was persisted before its term

## Found by
An independent tester of the core (a model), by reading.

## Symptom
In the simulator, a follower learned from a new leader that an entry of the old one was committed, and was killed before its term was durable. After its restart, the old leader stopped as reverted.

## Cause
`commit-position` did not wait for the log's writes. The follower reported the old term with a commit index that this term's leader had never reached.

## Fix
A commit of an earlier term is written to that file only once the current term is durable. Saved and fetched snapshots also imply a commit, and wait likewise.

## Attempts
Ignoring a restarted peer's commit index was rejected on paper, as it exposes real reverts.

## Cost
For one fsync after a change of term, a kill loses the knowledge of such commits. That matters only to a recovery from at most `f` disks (LOSS-26).

## Test
`CommitBeforeDurableTermTest` failed before the fix. Its `followerSavesNoSnapshotBeforeItsTermIsDurable` and `followerFetchesNoSnapshotOfTheOldTermBeforeItsTermIsDurable` were added later for the two snapshot paths. The second asserts what the follower requests and recovers, not that the old leader keeps running. Its first version ignored the requests, and passed without the rule, because an install with a digest also waits for the log.
Planted bugs: `commit-persisted-before-term`, `snapshot-fetched-before-term`. There is no script for real processes.
