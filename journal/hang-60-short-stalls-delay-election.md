# HANG-60: stalls of under a second delay an election

**Found by.** An independent tester of the fixes of operators' changes (a model). It is a wider case of HANG-24, and e15b2a44 has it too.

**Symptom.** With the leader and another replica dead, a voter that stalled for 950 ms after each 100 ms stopped writes for 14 to 31 s.

**Cause.** Elections counted a voter as failed after 500 ms. Each stall made all candidates unelectable and discarded their pre-votes. After it, each ranked itself first, and they split the vote or replaced a term whose vote was still to come.
The stalled voter was also the nearest to the dead leader, and so the best candidate. HANG-24 and HANG-26 share this cause.

**Fix.** While contact with an election quorum is intermittent, `VoterStalls` counts a peer that has recently stalled, and lengthens the election's waits by its stall. A replica that has stalled ranks last among equal logs.
Suspicions start a vote only once the peers could report that they are electable too.

| Simulated patterns | Over 10 s before | After |
|---|---|---|
| One needed voter stalls for 0.2 to 2.2 s: 48 | 12 | 0 |
| For 2.8 s: 6 | 4 | 2 |
| All 8 stall for 0.8 to 2.8 s: 15 | 13, none with an election in 30 s | 11, of which 9 start one |

**Cost.** A replica that fails just after a stall can delay an election that needs every other vote, for up to 6 s. No message changes, and no timeout is shorter.

**Tests.** In `CpuStarvationTest`, these fail without the fix: `voterThatStallsForUnderASecondDoesNotDelayTheElection`, `returnOfAStalledVoterStartsOneElectionWhichAnotherReplicaWins` and `replicasThatAllStallBeyondTheContactTimeoutElectALeader`.
