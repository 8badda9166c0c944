# WRONG-29: a pin before a rollout's first restart is lost

**Found by.** An independent tester of the fixes of operators' changes (a model). It is the rest of WRONG-24, and e15b2a44 has it too.

**Symptom.** A setting is edited in all files, a pin is acknowledged, and the replicas are then restarted. The earlier edit wins.

**Cause.** `HostReports` had only the values with which the processes started, so the pin named only the old one.

**Fix.** Each server reloads its file's settings and reports an edit to its peers, and a pin names those values too. Polling alone left a second in which a script's pin was still lost, so a gateway also reads its file before each `SetPolicy`. The report travels as a proxied request, ahead of the change.

An edit that was not in the gateway's file was then still unknown for about a second. The leader now asks all replicas to read their files before it appends a change of the policy, and waits for the connected ones, for at most 1.5 s.

**Cost.** One request type and two messages in protocol 3. `SetPolicy` waits for the gateway's file, and for a round trip to the leader's farthest peer. Other changes queue behind it.

**Test.** `SettingsEditTest`, in which `pinBetweenEditAndReloadHolds` was the expected failure, and `SunlogServerTest.pinRightAfterAnEditOfTheFileHoldsAtTheRestart`. The planted bugs are `pin-omits-reloaded-settings`, `peers-reloaded-settings-ignored` and `pin-without-settings-round`.

**Rerun.** `pin_before_first_restart_is_lost.py` passes.

## A replica that is stopped or cut off

Such a replica missed the round, and ignored the pin after its next start. The entry now names the replicas that did not answer, and the pin's time.
When one returns, the leader queries it. The reply has the age of each value, and the leader extends the pin to a value that is older than the pin.
The age is the machine's wall clock minus the file's `ctime`, so a constant error of that clock cancels. A running replica keeps the age of a value through edits of other settings.

Two alternatives were rejected by reasoning. The modification time survives `mv` and `cp -p`, which would make a later edit look earlier.
Deciding from the log alone fails because a stopped replica reports nothing, so every edit during its stop would lose to the pin.
Timestamps count only for a replica that missed the round, and only until its first reply.

**Cost.** Entry kind 27, a flag in the snapshot, and fields in two messages, all in protocol 3. One `policy` entry when such a replica returns, before which it follows its file.
If its wall clock is set between the edit and its start, or most wall clocks during a restart of all, the edit is misdated by that step. A later edit can then lose to the pin, which it did not before.

**Test.** `pinHoldsOnEditOfStoppedReplicasFile` was the expected failure, and `editOfStoppedReplicasFileRightAfterPinReplacesIt` has the other order. The planted bugs are `unread-edit-always-later` and `unread-edit-always-earlier`. The script is `pin_lost_after_edit_of_stopped_replica.py`.

## Why the rest has no fix

Take two runs in which a replica is stopped throughout. In one, its file gets the value 4, a pin follows, and the file is then written again, still with 4. In the other, only the second write happens.
The file's content and timestamps, the disks and all messages are equal. The pin must hold in the first, and the edit must win in the second.
`pinHoldsOnEditOfStoppedReplicasFileThatIsWrittenAgain` is the first run, and `editOfStoppedReplicasFileRightAfterPinReplacesIt` the second.
A clock that is set has a twin too: an edit at 12:05 on a clock that is 10 minutes behind, and then corrected, leaves the same file as an edit at 11:55.
`editOfStoppedReplicasFileAfterPinReplacesItAlthoughItsWallClockIsSetForward` is expected to fail. The fix stays, because the lost pin needed no clock fault.

## A long round trip

A plain `SetPolicy` timed out at a round trip of 1.6 s: besides its two steps, it waited 1.5 s for a reply that could not arrive in that time.
For such a replica the wait now counts from the ticket's time. The pin takes 3.8 s, and 4.4 s at a round trip of 1.9 s. From 2 s on it times out, as it does at e15b2a44, and so does `ExplainPlan` in both versions.

The later query of such a replica had the same timeout, so no reply ever counted, and a pin was never extended to its earlier edit. That timeout now exceeds the round trip by 500 ms.
An edit is dated too late by the part of the reply's transit above 250 ms.

`DelayedChangeTest.plainPinOverALongRoundTripIsAcknowledged` and `UnreadSettingsTest.stoppedReplicasEditIsDatedOverALongRoundTrip` failed before.
The planted bugs are `settings-round-awaits-distant-replica` and `distant-settings-reply-ignored`. Neither case was tried on real processes.

## Two defects found by reading

- A restarted leader could learn a peer's start-up settings before its edit, which travels in another lane, and remove the edited value from a pin. One message now has both. The test is `restartedLeaderKeepsPinOnEditWhoseProxiedReportIsDelayed`, and the planted bug `host-report-omits-edit`.
- A round that waited for a silent peer blocked all other changes for 1.5 s. They now proceed, unless both concern who leads. `settingsRoundDoesNotDelayUnrelatedChange` failed before, and the planted bug `move-overtakes-unpin` covers the exception.

`pinHoldsOnEditThatOnlyItsGatewayHasJustRead` has its original set-up again. The variant that had replaced it is now a test of its own.
