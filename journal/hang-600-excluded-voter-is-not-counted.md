# HANG-600: a leader did not count a voter that only it was far from

**Found by** the repaired profile `outages` (seed 600000137, three replicas).

**Symptom.** A replica that could not replicate, and had a round trip of 1.8 s to one voter, won three elections in a row. No write succeeded in 10 s.

**Cause.** A resigned leader lets the others campaign only if they are a quorum without it. It counted a peer that it did not hear at all, but not one that it had excluded as too distant.

**Fix.** It also counts a voter to which its own round trip is 500 ms or more, if the reporting peer's is less.

**Test.** `BlackHoleTest.holderThatIsFarFromOneOfTheSevenLetsTheOthersCampaign`. Without the fix the holder wins once more.
