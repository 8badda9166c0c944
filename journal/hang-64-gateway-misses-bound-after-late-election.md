# HANG-64: one gateway misses the 10 s bound after a late election (open)

**Found by.** Seeds 40004988 and 40014366 of the simulator, among 40,000 at 1872af90. It was not shown on real processes.

**Symptom.** In both runs the first election ends 5.2 s after the faults, and one gateway has no successful write by 10 s. The second run has another election at 7.8 s.

**Cause.** Not traced, and no fix was tried yet.

**Test.** `CampaignTest.writesResumeAtEveryGatewayAfterALateElection` is expected to fail. Any change of the schedule can make its seeds pass without a fix; replay them at 1872af90.

Seed 41019724, one of 20,000 with the rollback profile, fails likewise after an election at 5.4 s.
