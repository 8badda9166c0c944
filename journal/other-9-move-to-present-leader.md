# OTHER-9: move to present leader

**Found by.** Independent testers of consensus and histories (models).

**Symptom.** A move to the present leader lasted 2 s instead of 60.

**Cause.** That branch did not tell the controller.

**Fix.** It now does.

**Cost.** None.

**Test.** `SettingsEditTest.moveToPresentLeaderKeepsItThere`. It was not run without the fix.

**Rerun.** Both scripts pass.
