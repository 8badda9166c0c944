# CRASH-352: the default shares exceeded the volume

A tester, a model, filled the feed to its default limit, and sold until `memory_budget_exceeded`, with the longest buyers and references. The volumes were then 87% full.
Refunds, which must keep working, filled them and stopped most replicas. So did the install of a snapshot, at each start.

The feed, the snapshots and the log had separate limits, whose sum was over 100%. The feed's limit is now what the others leave, and the retained log is bounded by the volume: see [the sum](volume-budget.md).
Maintenance also deletes before it preallocates the next log segment, so that a replica on a full volume can make room.

On volumes of 512 MiB, 65,543 refunds at the budget then used at most 81%, with the feed at 25 to 88 MiB. Three directories that 0.1.0 had filled to 100% started, and fell to 38%.

Tests: `VolumeSharesTest`, and `PagedInstallTest.logOfASlowFollowerIsLimitedByTheVolume`.
