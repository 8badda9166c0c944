# HANG-260: probes and resent backlogs kept slow links full

**Found by** the search for [a planted bug's test](planted-bugs.md).

**Symptom.** Every replica has 4 Mbit/s and one FIFO queue. After a burst of 4 MB whose callers retry, elections went on for minutes, and some gateway had no write for over 15 s.

**Cause.** The leader's initial window was the suspect, and was wrong. A count of the bytes on each link showed two others:

- Each gateway sent its whole backlog to each new leader, and to each candidate that it had voted for.
- A leader's bandwidth probe took its size from the bytes that were unconfirmed after 150 ms. That bound was seven times the link's rate, so one follower sent 1 MB to each of seven peers, which took 14 s.

**Fix.** [HANG-263's window](hang-263-backlog-goes-oldest-first.md). And the first probe waits until the backlog has lasted 1.5 s, and uses the least bound of that time.

| Change | Longest gap in seconds, of 15 observed from 20 s after the burst |
|---|---|
| None | 15 |
| The gateway's window alone | 14.6, 15, 15, 15 |
| The probe alone | 15, 12.8 |
| Both | 3.6, 7.0, 4.2, 5.4. At 6 Mbit/s: 2.9 to 8.0 |

**What remains.** The first copy of the burst still fills the leader's downlink for 8 s, and costs two or three elections. While the retries last, the leader then changes about every 5 s, mostly by a handoff, since only a leader's link has a queue.

**Test.** `BacklogAttributionTest.retriesOnLinksOfFourMegabitsDoNotSustainElections`.
