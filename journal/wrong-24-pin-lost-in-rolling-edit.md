# WRONG-24: pin lost in rolling edit

**Found by.** An independent tester of histories (a model).

**Symptom.** A pin that was acknowledged during the rollout of an earlier file edit was ignored, and then lost.

**Cause.** The entry held only on files with the leader's value.

**Fix.** Replicas report their settings. The entry lists every value in use, and the leader removes each once no file has it.

**Cost.** Entry kind 26, and one more `policy` entry at the end of such a rollout.

**Test.** `SettingsEditTest.pinDuringRollingEditHoldsUntilALaterEdit`. It was not run without the fix.

**Rerun.** The script passes.
