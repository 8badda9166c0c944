# OTHER-392: late openings and expiries, a slow upgrade, and an evicted announcement

**Open.** No fix has been attempted. **Found by** the tests that the table links to, and listed by a review (all models).

| Symptom | Cause | Suggested fix |
|---|---|---|
| Of [20,000 events](independent-test-sales.md) with one `opens_at`, the last opened 5.9 s late | The leader appends an entry for each event, at most 1,024 for each commit | One entry for all events of one time |
| The [upgrade's restart](coordinated-restart.md) stopped writes for 18.9 s on three busy cores, against under 5 s on idle ones | Nine JVMs start at once | Upgrade by a rolling restart |
| [40 distant handoffs](round-trip-clock-bounds.md) end a hold of 60 s 4.75 s late | A successor takes a lower bound of its predecessor's log time, and loses about 125 ms | None known that keeps holds from ending early |
| A leader with a fast wall clock that accepts [129 excess announcements](independent-test-admin.md) evicts a pending one | No rule without a clock tells a past sale from a pending one | **Fixed.** The leader objects if the schedule could overflow with sales that are pending by the median wall clock. The objection is in the entry, so no replay changes. `AnnouncementDurabilityTest.leaderWithFastWallClockAcceptsNoSaleThatEvictsAPendingOne` |

**Test.** `ScheduledSaleTest.manySalesWithOneOpeningTimeAllOpenOnTime` is expected to fail: 256 of 2,000 sales open within 50 ms. The other rows have no such test.
