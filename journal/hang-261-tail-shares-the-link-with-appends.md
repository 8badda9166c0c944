# HANG-261: a needless tail shared a follower's link with the leader's appends

**Found by** a campaign, and [scripted later](scripts-for-hang-261-and-263.md).

**Symptom.** A replica wins while its round trips grow, and its successor needs a restarted follower that lacks 2.4 MB at 4 Mbit/s. Writes resumed after 12.9 s, against 5.7 s if the first winner was killed.

**Cause.** The slow winner was blamed, but it only made the election last over 1.5 s. The follower then asked a neighbor for the tail, twice, although six candidates had a log that it could vote for.
It discarded those responses once it had a leader, but they still took half of its downlink for 11 s.

| Attempt | Simulated seconds |
|---|---|
| None | 12.9 |
| Fetch committed entries by the ordinary catch-up, which ends at the leader's first append | 16.9. It found its source slow twice, and each of three sources still sent 2 MB |
| **Chosen:** a blocked voter fetches nothing while more than `f` electable peers have a log that it may vote for. One of those is in any seven | 6.3 to 8.9, in six seeds |

No rule for votes changed. What remains is the time of the bytes themselves, which is HANG-21.

**Test.** `LateElectionTest.writesResumeAlthoughASlowingReplicaWinsTheElection`.
