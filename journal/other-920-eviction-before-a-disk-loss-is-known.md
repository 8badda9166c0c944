# OTHER-920: the feed check blamed an eviction that preceded any sign of a disk loss

Found by the simulator, with seed 1740 at adb2de5a.

**Symptom.** `INCOMPLETE_FEED` for index 50065 after a recovery of nine replicas from one disk.

**Cause.** The monitor was wrong. The survivor had the smallest size limit, and its oldest segment, 50065 to 50087, had expired there. Eight disks were wiped at 46.530 s.
Acknowledgements that were in flight committed one more entry, and at 46.541 s the survivor evicted the segment, which the last heartbeats of larger peers reported as stored. The first heartbeat of a new start arrived at 46.558 s.
So the records are gone, but no replica could have known that the copy was the last. The [guarantees](../docs/concepts/guarantees.md) allow the loss of a record with the disks that have it. The campaign required everything that a survivor stored at the instant of the wipe.

**Fix.** `SimulatedCluster.acceptEvictionsUntilHeartbeat` also excuses an index if every survivor that had it expired and evicted it before that survivor's first heartbeat from a new start of a lost replica.
Unexpired records, later evictions, losses across a survivor's restart and records that another survivor has are checked as before. The product and the seeds' schedules are unchanged.

**Not changed.** `FeedHistory` passes the peers' demands to storage every 100 ms, so an eviction can still follow that heartbeat. The monitor still reports that; no seed is known to show it.

**Tests.** Seed 1740, and in `RetentionTest`: `feedCheckAcceptsAnEvictionBeforeTheFirstHeartbeatOfANewStart` and `feedCheckRejectsAnEvictionAfterTheFirstHeartbeatOfANewStart`.
