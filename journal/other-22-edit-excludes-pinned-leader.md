# OTHER-22: edit excludes pinned leader

**Found by.** An independent tester of histories (a model).

**Symptom.** After a file edit excluded the pinned leader, there were up to 745 handoffs in 15 s.

**Cause.** As in OTHER-1, each leader enforced its own file.

**Fix.** That of OTHER-1. The exclusion wins, and the status still lists the pin.

**Cost.** None.

**Test.** `SettingsEditTest.editThatExcludesPinnedLeaderDoesNotMakeLeadershipAlternate`. It was not run without the fix.

**Rerun.** The script passes, with 0 handoffs.
