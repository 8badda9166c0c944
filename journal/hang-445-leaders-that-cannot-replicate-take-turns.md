# HANG-445: two replicas that cannot replicate took turns as leader, without end

The campaign's new profile `outages` found it (seed 446000262 of an intermediate commit), and a script then showed it on 0.1.0: no write in 60 s, with no restart and no harmed disk.

Two replicas have the longest log, and their heartbeats and votes reach the other seven, but not their entries. One wins, appends an entry that only the other receives, and steps down after 2 s. The other then has the best log, and wins.

**Cause.** A leader that has stepped down yields only until any leader contacts it. The seven's backoff also counted each of those terms as a failed election, since no append arrived, so they waited 3 s each time.

**Fix.** A leader that has resigned lets the others campaign first until a successor commits, for 6 s after the last leader's message, and only while they are a quorum without it (`HolderBackoff`). A heartbeat of the term's leader also resets the backoff.

Simulated seconds until all seven had a write:

| Change | No append arrives, and both have the longest log | Empty appends arrive, and one of the two leads at first |
|---|---|---|
| 0.1.0 | None in 60 | Not run |
| A leader that committed nothing waits while it knows no leader | 9.3 to 9.5 | Not run |
| The backoff is reset too | 8.3 to 8.5 | None in 60 |
| Any leader that has resigned waits, also under its successor | 4.8 | 8.0 |

The first version was wrong twice. The former leader still knew its failed successor as the leader, so a fast ballot chose it. And the first leader had committed earlier in its term, so it got a second turn.

**Tests:** `BlackHoleTest.twoReplicasThatCannotReplicateDoNotTakeTurnsAsLeader` and `leaderThatHasResignedDoesNotFollowItsFailedSuccessor`.

## HANG-446, which was [fixed later](hang-446-resigned-leader-gets-a-second-turn.md)

Each such replica still leads once, for 2 or 3 s, as nothing shows its fault before that. A restarted voter can add a third turn: it fetches the successor's entries in fragments, so that one commits on three replicas, which ends its predecessor's wait. Writes then resume after 12 s.
`BlackHoleTest.writesResumeBesideTwoLeadersThatCannotReplicateAndARestartedVoter` is the expected failure. A probe of a candidate's data lane before its pre-vote would end it, and was not built.
