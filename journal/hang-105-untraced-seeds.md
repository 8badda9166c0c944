# HANG-105: seeds that miss the 10 s bound

**Found by** the simulator, with the product code of 4e105537.

**How it showed.** Of 100,000 seeds from 64000000, these failed with `LIVENESS`: 64003481, 64010608, 64017515, 64039069, 64059697 and 64098901. Of 20,000 from 63000000 with `--profile rollbacks`: 63000312 and 63018566.

**Cause.** Untraced. Earlier seeds with this violation were HANG-64, HANG-87 and HANG-90.

**Open.** No fix was tried.

**Test.** `CampaignTest.writesResumeInTheUntracedSeeds` is expected to fail. A change of the schedule can make it pass.
