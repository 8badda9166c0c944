# LOSS-7: election erases announcements

**Found by.** Independent testers of operations, consensus and histories (models).

**Symptom.** An election that a restarted replica won, or a restart of all, erased every acknowledged announcement.

**Cause.** Announcements existed only in the controller's memory, and the winner's empty state overwrote its peers' copies.

**Fix.** The entry has the opening time, and `SaleSchedule` keeps it in the applied state and in snapshots. `SaleDispatcher` passes a sale to the controller 4 s before it opens. The time is a new cluster time, the median of the replicas' boot clocks. Log time was rejected because it omits outages, and wall time because a step would move every sale. Until the cluster version has protocol 3, announcements stay in memory, and they are not copied into the log afterwards.

**Cost.** Entry kind 25, snapshot format 3, and one `HostReport` message a second to each peer.

**Test.** `AnnouncementDurabilityTest`, which catches the planted bugs `announcement-only-in-memory` and `announcements-lost-in-snapshot`.

**Rerun.** The scripts of operations and consensus pass. That of histories kept the announcement through 4 of its 8 elections, and then failed in its set-up: a leader move did not succeed within 60 s, on overloaded cores. The cause was not traced, so that script has not passed. A rolling upgrade of three replicas from e15b2a44 took moves, policy changes and announcements at each stage.
