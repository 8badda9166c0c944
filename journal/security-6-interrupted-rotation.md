# SECURITY-6: interrupted rotation

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After Ctrl-C in `--rotate-ca finish`, a rerun reported the rotation as over, and the old authority stayed trusted.

**Cause.** The step counted as complete before the replicas' files were written.

**Fix.** `authority/incomplete-step` names the step until all files are written. Repeating it completes it, and another step is refused.

**Cost.** None.

**Test.** `InitCommandTest.interruptedRotationStepIsCompletedByItsRepetition`. It was not run without the fix.

**Rerun.** The script passes.
