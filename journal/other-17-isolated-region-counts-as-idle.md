# OTHER-17: isolated region counts as idle

**Found by.** The list of known bugs does not say.

**Symptom.** When the sale's region was cut off for 4 s, the leader crossed an ocean and returned.

**Cause.** An election discards the demand estimates, so the winner did not know that most of the demand was missing.

**Fix.** For 5 s after an election, the former rates of regions without a healthy replica count as lost demand.

**Cost.** After the lasting loss of such a region, a move for the remaining demand waits up to 5 s more.

**Test.** `IsolatedSaleRegionTest`. It was not run without the fix.

**Rerun.** There is no script, and it was not run on real processes.
