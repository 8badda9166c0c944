# HANG-603: failed leaderships and other waits add up to over 10 s

**Partly fixed.** **Found by** the [large campaign](large-campaign-of-outages.md).

**Symptom.** All replicas restart, and the two with the longest log cannot replicate. Each led for 2 s, the next election began 1.2 to 1.9 s later, and writes resumed after 11.5 s.

## Three causes

None of the changes touches a rule for a vote or a commit, or a wait for a holder. Each test is in `CombinedOutageTest`, and fails without its change alone.

| Cause | Fix | Test |
|---|---|---|
| A leader that resigns with a backlog raises its term, so that its queued appends are ignored. Its peers took that term for an election, and waited 1 to 1.5 s for it | Reverted, see below. It marked the term as a fast ballot's, which delays no election | `electionDoesNotWaitForTheTermThatAResignationBegan` |
| A new leader whose appends reach nobody waited 2 s for replies | It resigns after 1 s in which `e` voters all answered its heartbeats promptly, and reported no leader | `newLeaderWhoseAppendsAreLostIsReplacedWithinTwoSeconds` |
| A leader that could not send its handoff entry had the longest log, won the next election, and failed again 3 to 5 s later (seeds 602020457 and 602021240) | A handoff entry that `w` voters lack after 0.5 s, or at the term's end, counts as a [resignation](hang-446-second-turn-of-a-failed-leader.md) | `leaderWhoseHandoffEntryIsLostDoesNotWinTheNextElection` |

The campaign's reading, that the successor waits for the timeout of an election that has succeeded, was wrong: it waited for a term without any election.
I expected the 1 s to depose a leader on a slow uplink. It does not, as an empty append precedes a large first one (`newLeaderKeepsItsTermWhileItsEntriesCrossASlowUplink`).
The first version timed only the missing acknowledgements, which a busy host or a long round trip delays too. Now one stall or late reply among the `e` restarts the second.
A handoff whose entry has `w` copies is no resignation, because its former leader is the right candidate if the target has crashed.

## Numbers

The script took 11.5 s, 9.6 s with the first change, and 7.6 s with the first version of the second too.

Any change shifts a seed's whole schedule. So these runs of the profile `outages` are of 3eee700d, with the changes and [HANG-602's](hang-602-leader-applies-late.md) switched on only from the resumption phase on. Both sides then start from the same state.

| Runs | Over 10 s, before and after | Over 6 s | Faster | Slower |
|---|---|---|---|---|
| 18 seeds that the campaign had listed, with and without load | 27, 16 | | 19 | 4 |
| 300 seeds from 840000000 | 0, 0 | 14, 8 | 14 | 1 |

Two of the slower runs are seed 602030143: 7.6 became 10.2 s, and 10.2 became 13.1 s. In the one that was traced, two candidates happened to split a later vote. The other three lost 0.1, 0.1 and 1.2 s.

**Cost.** After a handoff that took over 0.5 s to replicate, the former leader lets the others campaign first for 10 s, or [until its log has a later term](hang-925-stale-handoff-delays-an-election.md). If it then has the longest log, an election takes 1 s instead of a fast ballot.

## The first change was reverted

After [HANG-925's fix](hang-925-stale-handoff-delays-an-election.md), [HANG-260's test](hang-260-probes-and-backlogs-fill-slow-links.md) failed, with a gap of 10.2 s. These are its longest gaps for the scenario seeds from 1 on:

| Code | Seeds | Over 10 s | Mean, s | Longest, s |
|---|---|---|---|---|
| 3eee700d | 16 | 1 | 5.7 | 10.4 |
| All three changes | 16 | 2 | 5.7 | 11.6 |
| Without the third, which I suspected first | 8 | 4 | 7.9 | 11.6 |
| **Without the first** | 16 | 0 | 4.8 | 9.9 |
| Only the second | 16 | 1 | 5.7 | 10.4 |

Probably the wait for the resigned term lets the queues of slow links drain before the next leader fills them; that was not traced. So that wait is back, and its test is expected to fail. The numbers above were taken with all three changes.
The test's margin is small on every variant, so HANG-260's pattern can still exceed 10 s.

## What remains

| Pattern | Seeds |
|---|---|
| A leader whose empty appends arrive, but not its entries, cannot tell that from a slow link, and leads for 2 to 5 s. `writesResumeAfterARestartOfAllBesideTwoReplicasThatSendOnlyEmptyAppends` is expected to fail | |
| Restarted voters wait for a delayed or crashing holder ([HANG-376](hang-376-restarted-voter-waits.md)) | 602030374, 602040350, 602040407, 604040688 |
| After a late election, the leader's loads are slow, and it hands off only after 3 s | 604000519, 604020436 |
| `w` is 7, and a needed follower with slow loads accepts no entry, as at a full backlog. A smaller quorum needs that follower too. `writesResumeAlthoughANeededFollowerHasAFullBacklogOfSlowLoads` is expected to fail, with a backlog limit of 16 KiB instead of the default. No fix was attempted: the follower would have to store entries that it does not keep in memory | 604000073 |
| A replica with a slow uplink and flapping links wins twice, and commits slowly. Read only from its events, and not scripted | 602040695 |
