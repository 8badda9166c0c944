# OTHER-12: keep leader names region

**Found by.** An independent tester of histories (a model).

**Symptom.** `keep_leader` and `refuse_request` entries named a region.

**Cause.** Only `move_leader` was translated to a replica id.

**Fix.** An exhaustive switch chooses the target.

**Cost.** None.

**Test.** `OperatorTranslationTest.feedNamesTheTargetOfEachAction`. It was not run without the fix.

**Rerun.** The script passes.
