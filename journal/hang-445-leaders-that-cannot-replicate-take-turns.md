# HANG-445: two replicas that cannot replicate took turns as leader, without end

The campaign's new profile `outages` found it (seed 446000262 of an intermediate commit), and a script then showed it on 0.1.0: no write in 60 s, with no restart and no harmed disk.

Two replicas have the longest log, and their heartbeats and votes reach the other seven, but not their entries. One wins, appends an entry that only the other receives, and steps down after 2 s. The other then has the best log, and wins.

**Cause.** A leader that has stepped down yields only until any leader contacts it. The seven's backoff also counted each of those terms as a failed election, since no append arrived, so they waited 3 s each time.

**Fix.** A replica whose leadership committed nothing lets the others campaign first until some leader commits, for 6 s after the last leader, and only while they are a quorum without it (`HolderBackoff`). A heartbeat of the term's leader also resets the backoff.

| Change | Writes resume after, simulated |
|---|---|
| 0.1.0 | None in 60 s |
| The former leaders wait | 9.3 to 9.5 s |
| The backoff is reset too | 8.3 to 8.5 s |

Each of the two still leads once, for 2 s, as nothing shows the fault before that.

**Test:** `BlackHoleTest.twoReplicasThatCannotReplicateDoNotTakeTurnsAsLeader`.
