# OTHER-643: many openings on disk stopped all expiries

**Found by** an independent tester, a model, in the fix of [OTHER-392](other-392-late-openings-and-expiries.md). No release has it.

**Symptom.** While 30,000 events on disk opened at one time, no hold of another event expired for 21 to 47 s, on an overloaded machine. With 0.1.0 they were 0.4 s late.

**Cause.** The leader asks for due commands only once the previous ones are applied. The fix had raised one such round from 1,024 openings to 32,768, also if each needs a load.

**Fix.** A round ends at its 1,024th event on disk, as before. Only events in memory open in larger rounds.

In one run of the tester's script, still on overloaded cores, all events opened in 19 s, and holds expired throughout, up to 3.2 s late. That is later than with 0.1.0.

## The remaining delay
**Cause.** Expiries still shared the openings' rounds. One waited for the end of the present round, and then came last in the next. A round of large events is long, as `LoadWindow` appends them one by one, while clients' writes pass them.

**Fix.** Expiries have rounds of their own, which wait only for the earlier expiries. So an expiry waits no longer than a client's write.

| In the simulator: 60 openings, each with a load of 45 ms | The expiry is late by | Its entries |
|---|---|---|
| One round for both | 2,656 ms | |
| Separate rounds | 487 ms | 3 |
| **Separate rounds, and a result is dropped if an expiry has been appended since its request** | Under 1 s | 1 |

The duplicates came from requests that waited behind the same load in the execution queue. Smaller rounds of openings were not tried, as they would open the sales later. The tester's script was not run again.

**Tests.** `PagedInventoryTest.fewOpeningsOfEventsOnDiskAreDueAtOnce` and `ScheduledSaleTest.openingsOfEventsOnDiskDelayNoExpiry`.

## WRONG-870: the separate rounds postponed a closing
**Found by** an independent tester (a model), by reading and in the simulator. No release has it.

**Symptom.** While the holds of a granted event kept expiring, its sale stayed open after `closes_at`: for all of the 8 s watched in 6 of 64 closings. On real processes with overloaded cores it did not show: 35 closings were at most 0.4 s late.

**Cause.** A scope has only one scheduled command on its way through the holder. An opening's commit shifted the timetable's timer against the expiries' timer. At some round trips, the expiries' round was then always the first after the scope became free.

**Fix.** Each round of expiries begins with one of the timetable, unless that one's commands are still unapplied. The same 64 closings then took no hold that was sent over 105 ms late.

**Test.** `ScheduledClosingTest`, of which one case fails without the fix.
