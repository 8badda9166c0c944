# OTHER-643: many openings on disk stopped all expiries

**Found by** an independent tester, a model, in the fix of [OTHER-392](other-392-late-openings-and-expiries.md). No release has it.

**Symptom.** While 30,000 events on disk opened at one time, no hold of another event expired for 21 to 47 s, on an overloaded machine. With 0.1.0 they were 0.4 s late.

**Cause.** The leader asks for due commands only once the previous ones are applied. The fix had raised one such round from 1,024 openings to 32,768, also if each needs a load.

**Fix.** A round ends at its 1,024th event on disk, as before. Only events in memory open in larger rounds.

In one run of the tester's script, still on overloaded cores, all events opened in 19 s, and holds expired throughout, up to 3.2 s late. That is later than with 0.1.0, and was not traced.

**Test.** `PagedInventoryTest.fewOpeningsOfEventsOnDiskAreDueAtOnce`.
