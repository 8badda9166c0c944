# OTHER-1: rolling edit alternates leader

**Found by.** Independent testers of operations and consensus (models).

**Symptom.** A rolling edit of `leader` made the leadership alternate three times a second.

**Cause.** Each leader enforced its own file.

**Fix.** Replicas report their settings, and the controller chooses none whose own settings forbid it to lead.

**Cost.** The new pin applies only once a pinned replica has the new file.

**Test.** `SettingsEditTest.rollingEditOfLeaderDoesNotMakeLeadershipAlternate`, which catches `handoff-to-other-settings`.

**Rerun.** Both scripts pass.
