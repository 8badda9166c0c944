# HANG-367: writes that wait for a grant make a replica refuse other events' requests

**Open.** No fix has been attempted. **Found by** an independent tester (a model), on nine processes.

**Symptom.** A grant's three witnesses are killed, and its event still gets 100 orders a second. From the first timeout on, the replica refused 48% of another event's requests as `overloaded`, and 91% at 1,000 orders a second. Without those orders it refused none.

**Cause.** `Gateway` counts any write's timeout as congestion, and `WorkLimit` falls to the recently completed work, or 32 KiB. The waiting writes fill that for 5 s each, and each refusal prolongs the congestion in `OverloadDetector`.

**Suggested fix.** Batches are already separate for each grant. Give those of an unreachable holder a small allowance of their own, and do not count their timeouts as congestion.

**Test.** `BlockedGrantTest` is expected to fail.
