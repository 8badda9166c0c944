# HANG-58: a leader whose commits outlasted the request timeout stayed

## Found by
An independent tester of the core (a model).

## Symptom
With `w` = 4, the leader reached only three peers, over slow links, and one had a slow disk. Seven connected gateways acknowledged no write for 40 s.

## Cause
The commit index advanced within every 3 s, and no rule measured the latency of a commit. The followers saw too few of the leader's peers to find it distant.

## Fix
A leader steps down if an entry stays uncommitted for 2 s, and throughout that time it lacks an election quorum while a peer reports one without it. It cannot be elected or receive a handoff until it reaches one again.

## Attempts
A limit on the latency alone was rejected on paper, as an overload would cause elections.

## Cost
A leader that is cut from more than `f` peers is also replaced if only a burst delays a commit for 2 s.

## Test
`LateCommitTest`.

## Rerun
`leader_with_late_commits_stays.py` passes, with gaps of at most 3.3 s.
