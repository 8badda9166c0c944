# WRONG-29: a pin before a rollout's first restart is lost

**Found by.** An independent tester of the fixes of operators' changes (a model). It is the rest of WRONG-24, and e15b2a44 has it too.

**Symptom.** A setting is edited in all files, a pin is acknowledged, and the replicas are then restarted. The earlier edit wins.

**Cause.** `HostReports` had only the values with which the processes started, so the pin named only the old one.

**Fix.** Each server reloads its file's settings and reports an edit to its peers, and a pin names those values too. Polling alone left a second in which a script's pin was still lost, so a gateway also reads its file before each `SetPolicy`. The report travels as a proxied request, ahead of the change.

**What remains.** An edit that is not in the gateway's file is unknown for about a second (`pinBetweenEditAndReloadHolds`). Closing that needs a round of file reads on all replicas before each change, which was not tried.

**Cost.** One new request type in protocol 3. `SetPolicy` waits for one file read, at most 500 ms.

**Test.** `SettingsEditTest` and `SunlogServerTest.pinRightAfterAnEditOfTheFileHoldsAtTheRestart`. The planted bugs are `pin-omits-reloaded-settings` and `peers-reloaded-settings-ignored`.

**Rerun.** `pin_before_first_restart_is_lost.py` passes.
