# HANG-446: a leader that could not replicate got a second turn

**Found by** the campaign's profile `outages`, after the fix of [HANG-445](hang-445-leaders-that-cannot-replicate-take-turns.md).

**Symptom.** Two replicas' entries reach only each other, and a voter restarts. They led three times, and writes resumed after 11.9 s.

**Cause.** A resigned leader's backoff ended at its successor's first commit. The restarted voter fetched the successor's entries in fragments, so that one committed once before it failed too.

**Fix.** The backoff lasts 10 s from the resignation, whatever commits. It applies only while an election is due, so the replica can still get a handoff or act as a proxy. As before, it needs a quorum of others, and ends after 6 s without any leader.
Writes resume after 8.2 to 8.3 s, in six seeds.

A probe of a candidate's data lane was the earlier suggestion. It was not built: it adds a message to every election, and the test's links drop entries of any size, which padding would not show.

**Cost.** If the successor fails within those 10 s and the former leader has the longest log, no fast ballot is agreed, and the ordinary election follows after 1 s. Each such replica still leads once, for 2 or 3 s.

**Test.** `BlackHoleTest.writesResumeBesideTwoLeadersThatCannotReplicateAndARestartedVoter`.
