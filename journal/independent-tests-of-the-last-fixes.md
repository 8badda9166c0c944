# Independent tests of the last fixes

Six testers (models) worked on real processes, and wrote none of the code that they tested. Five shared 8 cores at a load average of 35 to 130, so their durations are no evidence. The sixth, and a seventh after the last fixes, made the [audits at scale](final-audit.md).

No tester saw a lost or repeated write.

## Finds

| Commit | Aim | Finds |
|---|---|---|
| 3eee700d | Clients and gateways | WRONG-800, CRASH-801, HANG-802, HANG-803; leads that became HANG-890 and 893; later OTHER-804 |
| 3eee700d | The operator's tools, and storage | CRASH-810, HANG-811; leads that became OTHER-891 and 892 |
| 3eee700d | The core at its limits | HANG-820 |
| 61a2e104 | The fixes of elections, expiries and the feed | WRONG-870, only in the simulator |
| 7514c9f5 | The fixes of rollbacks, volumes and archives | OTHER-880, OTHER-881 |
| a408132e to 778f47f1 | The fixes of grants, seat streams and the order index; an upgrade, a recovery and restores | None |

The [campaign](final-check-at-scale.md) then found HANG-925, LOSS-930, OTHER-920, and a wrong answer from OTHER-402's fix, which was reverted.

Seven of all these were made by a fix: CRASH-810, OTHER-804, 880 and 881, WRONG-870, HANG-925 and OTHER-402's. Each fix had passed its own tests, and those in the core also 150 seeds. The last two needed over 1,000 seeds, so 150 are too few for a change of the core.

## The remainders that were known only by reading

A [review](review-of-the-bug-round.md) listed remainders that had no test. Those of LOSS-301, 302 and 311, WRONG-322 and 330, CRASH-358 and 480, and LOSS-313's wait all reproduced once they were staged. LOSS-303's showed only a missing report, and CRASH-640's did not reproduce.

## Changed tests

A tester who had not changed them read each changed test, and found none weaker, with these notes:

- `StrictRestartTest`, `MedianWallClockTest` and `MemoryBudgetTest` each have another expected value, which is the cost or the gain of a fix.
- `test_upgrades.py` checks that 0.1.0 exits in an upgraded cluster, but not its reason.
- `PeakLoadTest`'s expected failures accept any failed assertion.
- No test shows that `DirectoryStore` recognizes a full volume. Two runs on real processes did.

## Leads

- A leader move that cannot start is `invalid`, although a retry can succeed. With fsyncs of 200 ms, 7 of 20 were refused. None of those that were checked had moved the leader.
- Once each: a replica with 256 MiB ended with `OutOfMemoryError` while 485,000 holds were purchased, on starved cores; one with 256 MiB beside two of 1 GiB was not ready within 120 s.
- At the disk budget under churn, five bases of the archive in a row failed, as the volume was nearly full.
- By reading: writes that wait for a grant can stall a Java session's writes to other events. A gateway does not count a page that awaits its conversion to JSON after its connection has closed. A recovery that moves both a deletion and a creation might end a valid seat stream.

## Not tested on real processes

The triggers of LOSS-262, 301, 302, 313 and 930, CRASH-358 and 480, and HANG-602, 603 and 925. Faults of an S3 server, and damage aimed at compressed segments. Power losses and clock faults were tested only on earlier commits.
