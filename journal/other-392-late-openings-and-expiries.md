# OTHER-392: late openings and expiries, a slow upgrade, and an evicted announcement

**Partly fixed.** **Found by** the tests that the table links to, and listed by a review (all models).

| Symptom | Cause | Suggested fix |
|---|---|---|
| Of [20,000 events](independent-test-sales.md) with one `opens_at`, the last opened 5.9 s late | The leader appends an entry for each event, at most 1,024 for each commit, and an idle log's index window admitted only 256 until a commit had enlarged it | **Fixed.** Up to 32,768 are due at once, and the leader enlarges the window in the second before. One entry for all events would have had no scope, revoked every grant, and changed the feed. **Events on disk still open 1,024 for each commit**, or they [stop all expiries](other-643-openings-stop-expiries.md) |
| The [upgrade's restart](coordinated-restart.md) stopped writes for 18.9 s on three busy cores, against under 5 s on idle ones | Nine JVMs start at once | Upgrade by a rolling restart |
| [40 distant handoffs](round-trip-clock-bounds.md) end a hold of 60 s 4.75 s late | A successor takes a lower bound of its predecessor's log time, and loses about 125 ms | Not attempted. The successor cannot tell that transit time from none, with a slower way back, so adding any of it can end a hold early. A returning leader could regain the loss by its own clock, but the holds begun meanwhile would then need a wait of their own |
| A leader with a fast wall clock that accepts [129 excess announcements](independent-test-admin.md) evicts a pending one | No rule without a clock tells a past sale from a pending one | **Fixed.** The leader objects if the schedule could overflow with sales that are pending by the median wall clock. The objection is in the entry, so no replay changes. `AnnouncementDurabilityTest.leaderWithFastWallClockAcceptsNoSaleThatEvictsAPendingOne` |

**Tests.** `ScheduledSaleTest.manySalesWithOneOpeningTimeAllOpenOnTime`: all 2,000 sales open within 50 ms, where 256 did. `FastLeadersTest.distantHandoffsDoNotDelayAnExpiry` is expected to fail.

## Two attempts at the handoffs

Both were built, and both end a hold early with correct clocks, so neither was kept. The table has a hold's lateness in simulated ms.

| A successor | 12 handoffs between Tokyo and London | The hold begins after 18 handoffs, and the first leader then returns | Its test in `FastLeadersTest`, which passes today |
|---|---|---|---|
| Continues from the handoff entry, as today | 1,667 | 448 | |
| Adds half its round trip to the predecessor | 406 | 385 | `handoffsAfterQueuesOnTheWayBackDoNotShortenHold` fails |
| Regains by its own clock what was lost since it last led | 343 | **-161** | `returningLeaderDoesNotShortenHoldThatBeganInItsAbsence` fails |

The half round trip looked safe for a long time. It passed the expected failure, the twelve cases of fast leaders, and three scripts with asymmetric links. In the one that was traced, `InheritedGain` discarded more than it had added.
But a successor's samples begin after its predecessor's jump, so they do not show it. If a queue toward the leader drains just before each handoff, the round trip is long and neither direction is. Sixteen such handoffs gained 0.8 s, and nothing was discarded.

A sound fix would log each jump, and let the holds that it can shorten wait that much longer. That needs a new field in the log, and was not built. So this part is open, not impossible.
