# HANG-60: stalls of under a second delay an election

**Found by.** An independent tester of the fixes of operators' changes (a model). It is a wider case of HANG-24, and e15b2a44 has it too.

**Symptom.** With the leader and another replica dead, a voter that stalled for 950 ms after each 100 ms stopped writes for 14 to 31 s.

**Cause.** Not established. On real processes the stalled voter won nearly every election, and could then step down. In the simulator the other replicas reach term 3 while it stays in term 1, so the two may differ.

**Status.** Open, and no fix was tried.

**Test.** `CpuStarvationTest.voterThatStallsForUnderASecondDoesNotDelayTheElection` is expected to fail. Of 12 simulated patterns with stalls of 800 to 990 ms, 3 failed.
