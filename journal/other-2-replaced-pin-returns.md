# OTHER-2: replaced pin returns

**Found by.** Independent testers of operations and consensus (models).

**Symptom.** A pin that a file edit had replaced returned at the next edit.

**Cause.** An edit was detected by comparing values, so a return to the first value looked like no edit.

**Fix.** Once no known file has the former value, the leader appends an entry that ends the pin. Using the leader's file alone was rejected, as one edited replica would end the pin for all.

**Cost.** One `policy` entry.

**Test.** `SettingsEditTest.pinThatAnEditReplacedDoesNotReturn`. It was not run without the fix.

**Rerun.** Both scripts pass.
