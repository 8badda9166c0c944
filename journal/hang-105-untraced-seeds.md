# HANG-105: seeds that miss the 10 s bound

**Found by** the simulator, with the product code of 4e105537.

**How it showed.** Of 100,000 seeds from 64000000, these failed with `LIVENESS`: 64003481, 64010608, 64017515, 64039069, 64059697 and 64098901. Of 20,000 from 63000000 with `--profile rollbacks`: 63000312 and 63018566.

**Cause.** Untraced. Earlier seeds with this violation were HANG-64, HANG-87 and HANG-90.

**Open.** No fix was tried.

**Test.** `CampaignTest.writesResumeInTheUntracedSeeds` is expected to fail. A change of the schedule can make it pass.

## The traces

That test passed after the schedules changed, and is deleted. An independent tester (a model) traced the six standard seeds on 30b2e9ac:

| Seeds | Cause |
|---|---|
| 64003481, 64017515, 64039069, 64059697, 64098901 | A restarted voter keeps requesting the log of a replica whose links have delays of 4 to 6 s. That is [HANG-87](hang-87-restarted-voter-waits-for-delayed-follower.md) |
| 64010608 | An election ends after 6.1 s. Three gateways then install one snapshot after another, and their writes time out, because the log is compacted faster than a snapshot reaches them |

HANG-105 now names the second cause. `RepeatedSnapshotTest.writesResumeAlthoughTheLogIsCompactedWithinARoundTrip` scripts it with a snapshot interval of 2 KiB, and is expected to fail.
A variant needed 12.5 s and 178 installs for one write. With 32 KiB the test passes. It was not tried with default limits, and the two seeds of the rollback profile were not traced.

## The last two seeds, and the fix

Both were traced on 30b2e9ac.

| Seed | Cause |
|---|---|
| 63000312 | Two restarted voters request the log of two replicas whose links have delays of 5.6 s each way. That is HANG-87 again |
| 63018566 | An election ends after 5.3 s. The gateway then installs eight snapshots in 3.5 s, and uses no proxy until 0.2 s before the bound |

The second trace showed that the repeated installs are not the cause. A gateway is in sync if it reaches each sampled commit index within 500 ms, and every install did that.
It therefore proposed its writes itself, and the next snapshot hid their results.

**Fixed.** An install marks the gateway as lagging, and it uses a proxy until entries take it to the next sample. `RepeatedSnapshotTest.writesResumeAlthoughTheLogIsCompactedWithinARoundTrip` passes with that change alone.

Keeping the log for a minimum time would also end the installs, but only for links below some delay, and it loosens the bound on the disk. It was not built.
