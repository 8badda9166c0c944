# WRONG-29: a pin before a rollout's first restart is lost

**Found by.** An independent tester of the fixes of operators' changes (a model). It is the rest of WRONG-24, and e15b2a44 has it too.

**Symptom.** A setting is edited in all files, a pin is acknowledged, and the replicas are then restarted. The earlier edit wins.

**Cause.** `HostReports` had only the values with which the processes started, so the pin named only the old one.

**Fix.** Each server reloads its file's settings and reports an edit to its peers, and a pin names those values too. Polling alone left a second in which a script's pin was still lost, so a gateway also reads its file before each `SetPolicy`. The report travels as a proxied request, ahead of the change.

An edit that was not in the gateway's file was then still unknown for about a second. The leader now asks all replicas to read their files before it appends a change of the policy, and waits for the connected ones, for at most 1.5 s.

**What remains.** A replica that is stopped or cut off from the edit until the pin does not report its file, and ignores the pin after its next start (`pinHoldsOnEditOfStoppedReplicasFile`), unless another file has the same value. An edit after the pin must win, and the two runs differ only in the file's timestamps. Those date the whole file on an unverified wall clock, so using them would sometimes ignore a later edit. That was not tried.

**Cost.** One request type and two messages in protocol 3. `SetPolicy` waits for the gateway's file, and for a round trip to the leader's farthest peer. Other changes queue behind it.

**Test.** `SettingsEditTest`, in which `pinBetweenEditAndReloadHolds` was the expected failure, and `SunlogServerTest.pinRightAfterAnEditOfTheFileHoldsAtTheRestart`. The planted bugs are `pin-omits-reloaded-settings`, `peers-reloaded-settings-ignored` and `pin-without-settings-round`.

**Rerun.** `pin_before_first_restart_is_lost.py` passes.
