# Review of the replaced tests of settings, changes and protocol 2

Seven test classes of 30b2e9ac were deleted or shrank. A reviewer (a model) who wrote none of them compared each case with today's tests.
Five cases had no replacement, and are now `OperatorChangeOrderTest`. They pass. Replacements in `OperatorRequestTest`, `SettingsEditTest` and `RecoveryGenerationTest` were read; the others were matched by name.

**Two promises are narrower than before,** and the manual states both:

- Overlapping changes were ordered by their estimated times of submission. Now the log orders them, and `expected_revision` rejects the one that comes second. Without that field, a request that has timed out can overwrite a later one.
- A recovery's indexes started at the clock, and so after those of a lost recovery. Now they start at a random index: far from that range, but possibly before it.

## `ChangeOrderTest` and `DelayedChangeTest`

Tickets are gone. A name without a class is in `OperatorRequestTest`.

| Former cases | Now |
|---|---|
| `changeInTransit…`, `changeThatIsDelayedOnItsWay…`, `…TooBriefly…`, `changeWhoseAttemptsAreAllDelayed…`, `changeWhoseTicketIsQueued…`, `…TwoStepsAreDelayed…` (2), `changesCloserThanTheLinksAsymmetry…`, `laterChangeStaysInForce` | `delayedCopiesOfPinDoNotUndoLaterPin`, `pinThatWaitedAtIsolatedGatewayDoesNotUndoLaterPin`, `changeOverAnAsymmetricLinkDoesNotUndoAnOverlappingOne`; with a revision |
| The nine `…IsNotSuperseded…` cases with delayed messages, `laterChangeRunsAlthoughItsTicketIsDelayed`, `changeAfterTheAcknowledgementOfAnUncertainOneRuns` | `laterChangeRunsHoweverItsMessagesAreDelayed`, `consecutivePinsThroughDistantGatewaysAllTakeEffect`. No time enters the decision |
| `changeIsNotSupersededByEarlierOneWithTicketOfLaterTerm` | Gone with the ticket's age |
| `changeThatWaitedThroughRestartOfAllKeepsItsOrder` | `pinFromBeforeRestartOfAllReplicasDoesNotUndoLaterPin` |
| `ticketIsIssuedAlthoughItsFirstProbesAreLost` | `policyIsReadAlthoughTheFirstProbesAreLost` |
| `plainPinOver…IsAcknowledged` (2) | `anonymousPinOverALongRoundTripIsAcknowledged`, including the 2 s that used to fail |
| `changeDuringLeadersPause…` | **New,** under the same name |
| `ticketOfEarlierTerm…AllClocksWereSetBack` | **New:** `changeIsOutdatedAlthoughAllClocksWereSetBack` |
| `supersededChangeStaysSuperseded…`, `copyOfAmbiguousChange…` | **New:** `resendOfAnOutdatedChangeStaysOutdatedAfterAnElection` |
| `…DoesNotUndoEvictedOne` | **New:** `changeIsOutdatedAfterManyOtherChangesAndAnElection` |
| `changeAtDeposedLeader…` | Only the read was replaced. **New:** `changeAtDeposedLeaderFollowsTheAcknowledgedOne` |

## `SettingsEditTest`, `UnreadSettingsTest` and `ConfigurationWatcherTest`

[Files only seed the log](settings-in-the-log.md), so nothing dates an edit.

| Former cases | Now |
|---|---|
| Every `pinHolds…` and `pin…Holds…`, `restartedLeaderKeepsPin…`, `oneLeaderWithAnotherFileDoesNotEndPin` | `pinHoldsOnAnyEditOfAStoppedReplicasFile`, `pinHoldsOnEditedFilesAfterSnapshotsAndRestartOfAll`, `filesSeedTheLogOnce`. Stricter: they check all nine replicas, whatever the order |
| Every case in which an edit replaces a pin or excludes the leader, and the two of settings rounds | The mechanism is gone |
| `rollingEditOfLeaderDoesNotMakeLeadershipAlternate` | `rollingEditOfLeaderMovesNoLeader`: no handoff instead of one |
| `moveToPresentLeaderKeepsItThere` | Unchanged |
| All of `ConfigurationWatcherTest` | They dated files, or tested `DirectoryRenames`; both are gone. The watcher still reloads tokens: `test_replacement_of_the_configuration_directory_removes_a_token` |

## `MixedProtocolTest` and `RecoveryPlannerTest`

Peers of protocols 2 and 3 are refused (`refusesAnotherProtocolOrVersion`, `test_old_release_refuses_the_directory_and_its_peers`).

| Former cases | Now |
|---|---|
| Slices, heartbeats, moves and cluster versions beside protocol 2; its indexes for each term; the planner's clock | The mechanism is gone |
| A leader with a slow uplink or downlink (3) | `leaderWithSlowUplinkIsReplaced`, `leaderWithSlowDownlinkIsReplaced` |
| `announcementFromBeforeUpgradeSurvivesRestartOfAllReplicas` | `announcementAndCancellationSurviveRestartOfAllReplicas`; `ReleasedClusterTest` has a release's announcement |
| Two recoveries from one copy, and ranges after a lost recovery | `RecoveryGenerationTest.directoryOfRecoveryThatNoSurvivorRemembersIsFenced`, `…NoMachineRemembers…`, `IndexRangesTest.startsAfterOneLogAreFarApart`. They assert distance and fencing, not order |
| Overflow of 2<sup>53</sup> | `IndexRangesTest.chainOfStartsLastsAndStaysExactInJson` |

## The 21 scripts with a weaker replacement

Ten of [that list](system-tests.md) now have a test on three real replicas. All pass; the random ones ran once, with seed 1.

| Scripts | Test | Still weaker |
|---|---|---|
| `check_resends_under_faults`, `check_hold_expiry_through_faults`, `check_operator_changes`, `check_false_alarms`, `check_intact_restarts` | `test_orders_holds_and_changes_survive_kills_and_pauses_without_a_false_alarm` | Only HTTP, without TLS, partitions or power losses |
| `check_recoveries`, `check_interrupted_recoveries` | `test_recoveries_that_kills_interrupt_keep_each_sale_and_its_id` | No load. The kill follows the new term by up to 30 ms, and may come after the recovery's end |
| `check_storage_faults` | `test_failed_fsync_acknowledges_nothing`, `test_failed_write_acknowledges_nothing` | No reverted renames |
| `stalled_follower_fails_backups` | `test_backup_avoids_a_follower_whose_disk_hangs` | |
| `unreadable_oldest_segment_blocks_backups` | `test_backup_beside_an_unopenable_feed_segment_has_all_records` | The peers still have the records |

The other eleven [were ported later](independent-test-of-the-last-changes.md).
