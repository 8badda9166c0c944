# One suite of system tests

**Problem.** `tools/reproductions` had grown to 24,600 lines, of which 20,900 were left after the redesigns. Each tester had brought a harness, 15 in all, and CI ran nothing.
Nobody could tell a script whose set-up had become outdated from one that showed a bug. Commit ad26409b has all of them.

| Option | Why not |
|---|---|
| Run all scripts in CI | 168 scripts, many with nine JVMs and a need for four idle cores. [Their one complete run](reproduction-setup-failures.md) had more set-up failures than product bugs |
| Port all of them to one harness | Most repeat a simulator scenario, which is deterministic and takes a second |
| Write them in JUnit, in `cli` | That module is already the longest part of `mvn verify` |
| Port what needs an operating system to `unittest`, and delete the rest | Chosen |

The harness starts `sunlog serve` directly, with one or three replicas and no relay. A replica that must miss a write is stopped instead of cut off, which removes the old scripts' races against a leader's timeouts.
The three upgrade checks of `tools/upgrade` became `test_upgrades.py`.

## Results

The suite has 51 tests in about 2,000 lines. All figures are from three cores of a busy machine, with three tests at a time.

| Run | Result |
|---|---|
| The 33 quick tests, twice | All passed, in 184 and 203 s. The longest took 49 s. With ten jobs on 32 cores that should be under 90 s; it was not measured there |
| The 18 slow tests, with upgrades from 30b2e9ac | One found a loss, [LOSS-210](loss-210-retention-during-replay.md). Each has passed since |
| 11 quick tests against cffc894, to see them fail | Seven showed their bugs, including a sold seat that read as free after each of two rollbacks. Three need `--map`, which that release lacks. The test of `init` passed, and now requires the exact message |

Two faults of the run itself caused further failures. A changed source file made `./sunlog` build in the middle of a test, so do not edit the checkout during a run.
Killing the runner left replicas on their ports, because `unittest` skips its cleanups when its output is closed; the harness now also kills them at exit.

## Ported: 36 scripts

The ports use three replicas where the scripts used up to nine, and do not delay system calls. A Java test in a row covers that part.
The write that blocked in `hung_disk_blocks_watcher` was deleted with the dating of edits, so its port has a healthy disk.

| Script | Tests |
|---|---|
| `clients/inventory_output_error_exits_0` | `test_truncated_output_fails_the_command` |
| `clients/interrupt_hides_committed_write` | `test_interrupted_write_prints_its_result_or_its_client_id` |
| `clients/json_is_empty_after_accepted_change` | `test_json_option_prints_one_line_for_each_failure` |
| `clients/manifest_*`, `upgrade/manifest_header_loads_as_seat` | `test_manifests.py` |
| `limits/smallest_heap_under_load` | `test_smallest_heap_serves_a_new_client_after_each_load` |
| `operator/check_retention_on_small_volume` | `test_replica_outlasts_a_nearly_full_volume_and_returns_after_a_full_one`, `RetentionTest.smallReplicasKeepWhatALaggingLargeOneLacks` |
| `operator/hold_expires_while_restore_waits` | `test_restored_hold_keeps_its_time_while_the_replica_waits_for_its_peers` |
| `operator/init_accepts_contradictory_settings` | `test_init_refuses_contradictory_settings` |
| `operator/interrupted_rotation_keeps_old_authority` | `test_interrupted_rotation_ends_the_trust_in_the_old_authority`, `InitCommandTest.interruptedRotationStepIsCompletedByItsRepetition` |
| `operator/port_change_stops_cluster` | `test_ports_change_one_replica_at_a_time` |
| `operator/reload_applies_invalid_file` | `test_replica_ignores_the_file_of_another_cluster` |
| `rollback/rollback_without_reboot` | `test_rollbacks.py`, `VolumeRollbackTest.replicaDoesNotVoteIfItsMachineKeptRunning` |
| `rollback/unmounted_volume_blocks_election`, `upgrade/remounted_volumes_count_as_copies` | `test_volumes_vote_after_a_start_on_their_empty_mount_points`, `IntermediateStartTest.intactVolumeVotesAfterStartsThatNeverVoted` |
| `storage/recovery_after_kill_keeps_last_sales` | `test_recovery_keeps_the_sales_from_just_before_a_kill` |
| `storage/replaced_disks_keep_feed` | `test_feed_survives_a_corrupt_snapshot_and_the_replacement_of_each_disk`, `FeedHistoryTest.wipingEachReplicaAsSoonAsAllAreReadyLosesNoEntry` |
| `upgrade/check_retention_upgrade` | `test_largest_retention_keeps_its_records_for_all_replicas` |
| `upgrade/hung_disk_blocks_watcher` | `test_replacement_of_the_configuration_directory_removes_a_token` |
| `upgrade/replica_acknowledges_without_watermark` | `test_replica_runs_only_with_its_runtime_directory` |
| `upgrade/unopenable_*` | `test_unopenable_feed_segments_stop_neither_the_replica_nor_its_feed` |
| `operator/second_restore_forgets_lost_indexes` | `test_second_restore_remembers_the_indexes_that_the_first_lost` |
| `upgrade/clone_makes_recovery_lose_sale` | `test_recovery_keeps_the_sales_after_a_clone_has_used_the_runtime_directory` |

## Deleted for a Java test: 111 scripts

A model matched each script's description with the body of each test, and a script checked that the tests exist. `repaired_replica_needs_eight` and `rollback_with_learner_holder` without a reboot required progress that is [impossible](restarted-and-rolled-back-voters.md), so their tests assert the safe wait. † marks an expected failure of a [known issue](../docs/known-issues.md).

| Script | Tests |
|---|---|
| `clients/arriving_response_is_abandoned` | `HttpTransportTest.arrivingResponseOutlastsTheAttemptTimeoutWhileProbesAreAnswered` |
| `clients/cancelled_streams_keep_their_slots` | `FeedBoundsTest.cancelledIdleStreamsReleaseTheirSlots` |
| `clients/checkout_locale_refunds_valid_order` | `CheckoutContract.rejectsAnUndecodableBuyer`, `.rejectsARerunWithAnotherBuyer` |
| `clients/checkout_refund_leaves_hold` | `CheckoutContract.releasesTheSurvivingHoldOfALostOrder` |
| `clients/checkout_refunds_repurchased_order` | `CheckoutContract.doesNotRefundTheReplacementOfALostOrder`, `.doesNotRefundAReplacementThatWasRemovedBeforeAnyRerun` |
| `clients/compacted_feed_is_reported_as_outage` | `ChangeFeedTest.reportsOneReplicasCompactionWhateverTheStateOfAnother` |
| `clients/costly_write_burst`, `clients/slow_command_burst` | `SlowCommandTest.otherClientsWritesPassABurst`, `.writesResumeAfterARestartThatFollowsSlowCommands` |
| `clients/feed_is_caught_up_on_slow_link` | `ChangeFeedTest.pageBeforeTheReplicasReportedCommitIndexDoesNotMakeTheFeedCaughtUp` |
| `clients/feed_never_advances_on_slow_link` | `LargeMessageTest.feedPageOutlastsTheStallTimeout` |
| `clients/http_feed_hides_outage` | `HttpTransportTest.changeFeedReportsAReplicaThatAnswersOnlyProbes` |
| `clients/http_feed_stalls_at_large_entry` | `HttpTransportTest.feedRequestsOneEntryAfterAPageOutlastsTheClientTimeout` |
| `clients/large_feed_record_is_not_served` | `LargeResultTest.pageEndsBeforeTheLargeRecordWhichFollowsInChunks` |
| `clients/large_write_waits_at_dead_replica` | `LargeMessageTest.largeRequestLeavesTwoFailedReplicasWithinTenSeconds` |
| `clients/medium_message_circulates` | `LargeMessageTest.requestBelowTheLargeSizeOutlastsTheLivenessTimeout` |
| `clients/metrics_omit_unknown_outcomes` | `RequestAdmissionTest.refusalsForTheRateAreCounted`, `OutcomeCountTest.answerThatTheQueueReplacesCountsAsFailed`, `MonitoringTest.writeOfAnExpiredSessionCountsAsFailed` |
| `clients/mistyped_endpoint_hangs_client` | `MalformedHostTest.hostThatGrpcRefusesIsOnlyUnreachable` |
| `clients/proxied_*` | `LargeResultTest.concurrentProxiedResultsArriveOnAVerySlowLink` |
| `clients/query_burst_stalls_replica` | `SlowQueryTest.writesPassABurstOfQueries` |
| `clients/query_exception_stops_replicas` | `QueryFailureTest.exceptionFailsOnlyItsQuery` |
| `clients/retained_index_is_reported_as_compacted` | `RetentionTest.allReplicasAnswerCompactedBelowOneIndexAlsoAfterRestartsAndAReplacedDisk` |
| `clients/run_silent_http_sockets`, `clients/silent_busy_sockets_fill_http_pool` | `HttpConnectionPoolTest.replacesOnlyTheSilentSocketOfAnAbandonedRequest` |
| `clients/scope_error_hangs_session` | `SessionOutcomeTest.errorOfTheScopeMethodFailsOnlyItsCommand` |
| `clients/silent_upload_probe_keeps_http_socket` | `LargeMessageTest.lostProbeBeforeAnUploadExpires` |
| `clients/stopped_loop_refuses_reads` | `ResultDispatcherTest.channelThatStopsDeliveringReleasesItsPartOfTheBound` |
| `clients/stopped_node_is_ready_leader` | `StoppedNodeTest.failedLeaderIsNeitherReadyNorLeader` |
| `clients/termination_future_is_shared` | `TerminationFutureTest.callerCannotCompleteTheFutureOfAnotherCaller` |
| `clients/unchunked_feed_record_times_out` | `LargeResultTest.recordBelowTheFrameLimitArrivesOnASlowLink` |
| `clients/unread_*` | `SnapshotRestoreTest.startFailsIfContentStaysUnread`, `.unreadContentIsDetectedAlthoughTheChecksumsAreEqual` |
| `clients/upload_keeps_silent_connection` | `LargeMessageTest.smallRequestsLeaveAConnectionThatFallsSilentDuringAnUpload` |
| `clocks/hold_expires_early` | `LogTimeTest.leadersFastClocksDoNotShortenHold`, `LocalLogTimeTest.omitsJumpsOfTheMonotonicClocks` |
| `clocks/restarted_reverted_leader_forks_feed` | `ForkedLogInstallTest.forkedEntriesBeforeTheSnapshotAreNotServed` |
| `clocks/reverted_leader_after_rolling_restart` | `RevertedMachineTest.leaderIsRefusedAfterHandoffAndRollingRestart` |
| `clocks/stale_read_on_default_settings` | `StoppedCallerClockTest.defaultSettingsGiveNoStaleRead` |
| `history/gateway_keeps_overloaded_proxy` | `ProxyFallbackTest.gatewayLeavesAProxyThatRefusesEveryBatch` |
| `history/last_resort_proxy_issues_no_client_id` | `ProxyFallbackTest.lastResortProxyIssuesClientIds` |
| `history/leader_with_late_commits_stays` | `LateCommitTest.leaderWithoutAnElectionQuorumIsReplaced` |
| `history/leader_with_slow_downlink` | `LinkBacklogTest.leaderWithSlowDownlinkIsReplaced` |
| `history/moves_postpone_revocation` | `MoveDuringRevocationTest.repeatedMovesDoNotBlockWritesToDeadHoldersEvent` |
| `history/proxy_with_slow_uplink` | `ProxyFallbackTest.gatewayLeavesAProxyWhoseUplinkIsTooSlow` |
| `history/reads_keep_refusing_proxy` | `ProxyFallbackTest.gatewayLeavesAProxyThatAnswersOnlyReads` |
| `history/rebuild_with_jitter` | `BandwidthTest.catchUpOutrunsTheLogAlthoughItsPathAlwaysSeemsCongested` |
| `limits/burst_demotes_live_stream` | `FeedBoundsTest.streamStaysLiveThroughABurstOfSeveralPages` |
| `limits/catch_up_streams_delay_live_stream` | `FeedBoundsTest.liveStreamDoesNotWaitForTheScansOfStreamsThatCatchUp` |
| `limits/feed_reads_delay_live_stream` | `FeedBoundsTest.streamDoesNotWaitForTheScansOfReads` |
| `liveness/burst_causes_elections` | `BacklogAttributionTest.burstAboveEveryUplinkCausesNoElection` |
| `liveness/catch_up_keeps_slow_source` | `CatchUpProgressTest.restartedReplicaLeavesASourceThatIsSlowerThanTheLog` |
| `liveness/follower_uplink_deposes_leaders` | `BacklogAttributionTest.followerWithSlowUplinkCausesNoLeaderChange` |
| `liveness/handoff_to_slow_follower` | `BacklogAttributionTest.successorWithSlowUplinkIsReplacedAfterHandoffsForAFollowersBacklog` |
| `liveness/jitter_slows_log_time` | `LogTimeTest.jitterOnOneFollowersLinkDoesNotDelayExpiry` |
| `liveness/region_uplink_stops_writes` | `BacklogAttributionTest.neighborBehindTheRegionsSlowUplinkGetsNoHandoff` |
| `liveness/retries_sustain_backlog` | `BacklogAttributionTest.retriesDoNotSustainTheBacklogOfABurst` |
| `liveness/slow_gateway_*` | `SlowHolderTest.restartedVotersDoNotWaitForTheUploadsOfASlowGateway` |
| `liveness/stalls_stop_writes`, `upgrade/check_elections_with_stalled_voter` | `CpuStarvationTest.longStallsOfAllReplicasDoNotStopWrites`, `.voterThatStallsForSecondsDoesNotDelayTheElection` |
| `operator/backup_from_replaced_disk_has_gap` | `FeedHistoryTest.peersKeepTheGapOfAPinnedFeedUntilThePinEnds` |
| `operator/backup_overtaken_by_retention` | `BackupRetentionTest.writesDuringBackupDeleteNoEntryOfIt` |
| `operator/feed_from_beyond_log` | `BackupAfterRecoveryTest.archiveDoesNotContinueBeyondTheLog` |
| `operator/obsolete_segment_discards_log` | `DamageIsolationTest.obsoleteSegmentOfAnEarlierCopyIsNoDamage` |
| `operator/repeated_recovery_blocks_feed` | `FeedSkippedIndexesTest.onlySkippedIndexesAreAbsentAfterARestart` |
| `operator/restored_cluster_restart_needs_recovery` | `RestoredClusterTest.formsAgainIfLeaderCrashesBeforeElectionQuorumHasJoined` |
| `operator/restored_hold_expires_during_transfer` | `RestoredClusterTest.logTimeOmitsTheWaitForPeersAndTheirTransfers` |
| `rollback/damaged_holder_truncates_committed_entries` | `ReturningHolderTest.damagedHolderStopsAndKeepsItsCommittedEntries` |
| `rollback/k1_holder_without_quorum`, `rollback/k1_hung_holder`, `rollback/rollback_with_slow_holder`, `rollback/rollback_with_learner_holder` | `ConnectedHolderTest.saleSurvivesDeadLeaderAndRollback`, `.writesResumeAfterRollbackWithoutReboot`, `.writesResumeBesideAnUnreliableHolderOnceASeventhReliableReplicaReturns` |
| `rollback/k1_returning_holder_truncates` | `ReturningHolderTest.holderThatHadNotSavedTheCommitKeepsTheSaleOutsideItsLog` |
| `rollback/longer_snapshot_passes_mark` | `VolumeRollbackTest.longerSnapshotOfAnAbandonedHistoryIsFlagged` |
| `rollback/lost_acknowledgement_is_counted` | `LostAcknowledgementTest.leaderDoesNotCountAcknowledgementOfEarlierStart` |
| `rollback/missing_log_erases_mark` | `IntermediateStartTest.saleSurvivesARollbackAfterAStartWithoutLogSegments` |
| `rollback/pause_repeats_tail_transfer` | `SlowHolderTest.pausedVoterContinuesItsTailFetch` |
| `rollback/plain_restart_prevents_rollback_repair`, `rollback/restart_cancels_rollback_repair` | `RollbackOutageTest.writesResumeAfterThreeRollbacksAndAnotherRestart`† |
| `rollback/repaired_replica_needs_eight` | `RollbackOutageTest.writesResumeOnceARolledBackReplicaHasSevenReliablePeers` |
| `rollback/rollback_window` | `VolumeRollbackTest.saleSurvivesIfTheMachineRebootsToo`†, `StrictRestartTest.saleSurvivesARollbackWithAReboot` |
| `rollback/slow_holder_blocks_election` | `SlowHolderTest.restartedVoterDoesNotWaitForEntriesThatTheirWriterHasNotCommitted` |
| `rollback/tail_fetch_silences_holder` | `SlowHolderTest.saleSurvivesAlthoughTheFetchDelaysTheHoldersReplies` |
| `storage/clock_step_blocks_retention` | `FeedClockTest.clockThatWasAheadDoesNotBlockTheExpiry` |
| `storage/corrupt_recovery_record_hides_kept_feed` | `DetachedRecoveryTest.stateDecidesIfTheRecoveryEntryHasNoCopy` |
| `storage/damaged_feed_needs_no_peer` | `FeedReadErrorTest.recordsBetweenTwoCorruptOnesNeedNoPeer`, `FeedHistoryTest.detachedRecordsThatARecoveryKeptAreServed` |
| `storage/failed_attach_is_not_retried` | `FeedHistoryTest.recordsReturnAfterReadErrorsThatOutlastTheAttempts` |
| `storage/offline_backup_omits_detached_feed` | `LocalDirectoryTest.inspectionReportsAndReadsTheRecordsOfADetachedSegment` |
| `storage/recovery_keeps_uncertain_sales` | `RecoveryTailTest.onlySurvivorKeepsTheSaleWhoseCommitItNeverLearned` |
| `storage/recovery_trusts_rolled_back_disk` | `RecoveryTailTest.copyOfVotersDiskDoesNotExcludeLaterLeader` |
| `storage/repeated_recovery_discards_surviving_sales` | `RecoveryTailTest.tailIsKeptIfTheWinnerCrashesAndTheRecoveryIsRepeated` |
| `storage/returning_replica_serves_expired_prefix` | `ExpiredGapTest.readWithoutFromStartsAfterTheGap` |
| `storage/small_replicas_evict_what_large_one_lacks` | `RetentionTest.smallReplicasKeepWhatALaggingLargeOneLacks` |
| `storage/start_without_snapshot_erases_commit_index` | `RecoveryTailTest.startWithoutSnapshotDoesNotMakeRecoveryDiscardCommittedSales` |
| `storage/transient_read_error_erases_feed` | `FeedHistoryTest.temporaryReadErrorOnEveryReplicaLosesNoRecord` |
| `upgrade/backup_omits_records_before_lost_one` | `BackupWriterTest.gapIsReportedAndEarlierRecordsAreKept` |
| `upgrade/check_voter_marks` | `RecoveryGenerationTest.directoryOfRecoveryThatNoSurvivorRemembersIsFenced` |
| `upgrade/checkout_accepts_other_buyers_order` | `CheckoutContract.refundsALostOrderWhosePaymentReferenceAnotherBuyerUsed` |
| `upgrade/checkout_refunds_direct_replacement` | `CheckoutContract.doesNotRefundARemovedReplacementThatWasOrderedWithoutAHold` |
| `upgrade/discarded_records_count_as_damage` | `FeedSkippedIndexesTest.skippedIndexesOfADetachedSegmentAreNoDamage` |
| `upgrade/dry_run_names_empty_survivor` | `RecoveryTailTest.dryRunDoesNotDescribeAnEmptyDiskIfItsGatewayMissesTheSurvivor` |
| `upgrade/earlier_directory_passes_under_other_address` | `VolumeRollbackTest.saleSurvivesASnapshotFromBeforeAWipeUnderAnotherPath` |
| `upgrade/new_directory_hides_mark_of_moved_one` | `OfflineWatermarkTest.inspectionFindsARollbackOfAMovedDirectoryWhosePathIsReused` |
| `upgrade/offline_backup_damage` | `InspectionDamageTest.emptiedOrDeletedFeedSegmentIsDamage`, `.unreadableSectorInUnusedLogSpaceIsDamageAndCostsNoEntry` |
| `upgrade/offline_backup_omits_readable_detached_records` | `FeedMaintenanceFaultTest.inspectionReadsDetachedRecordsThatCountAsAbsent` |
| `upgrade/offline_backup_omits_records_before_recovery` | `DetachedRecoveryTest.inspectionReadsTheRecordsThatTheRecoveryEntryKept` |
| `upgrade/offline_backup_skips_partly_fetched_segment` | `FeedMaintenanceFaultTest.inspectionReadsAPartlyRefetchedDetachedSegment` |
| `upgrade/offline_commands_miss_unit_mark` | `RuntimeDirectoryTest.offlineCommandReadsEveryParentThatExists`, `OfflineWatermarkTest.inspectionReadsTheDirectoryOfAnotherUser` |
| `upgrade/original_of_moved_copy_loses_sale` | `VolumeRollbackTest.saleSurvivesAReturnFromACopyUnderAnotherPath` |
| `upgrade/outage_disables_jitter_estimate` | `LogTimeTest.jitterAfterShortPartitionsDelaysExpiryByABoundedTime` |
| `upgrade/raised_retention_reopens_lost_range` | `RestoredClusterTest.largerRetentionDoesNotMakeTheLostIndexesAGap` |
| `upgrade/raised_retention_spreads_expired_prefix` | `FeedHistoryTest.restartWithALargerRetentionFetchesNoRecordsBeforeAnExpiredGap` |

## Deleted with a weaker replacement: 21 scripts

These are the candidates for further ports.

| Script | Nearest tests | What no test shows |
|---|---|---|
| `clients/large_results_stop_all_replicas`, `clients/large_results_stop_other_writes` | `PipelinedResultTest.callerAndFeedGetEveryResultAlsoAfterARestart`, `ResultBacklogTest.executionWaitsForTheFeedAndLaterTasksWaitForIt` | An embedded program's real heap, and the wait of other clients |
| `limits/partial_tls_input_is_not_charged` | `TlsMemoryBoundTest.incompleteHandshakesBeyondTheBudgetAreClosed` | The process's resident memory |
| `operator/offline_backup_exhausts_heap` | `BackupHeapTest.commandThatLoadsTheStateGetsTheHeapOfReplica` | An inventory that fills its budget |
| `clients/check_resends_under_faults` | `FaultRunTest.processLinkAndDiskFaultsCauseNoWrongAnswer` | All three client transports over TLS under faults |
| `clients/run_eviction_load` | `RetryTest.retryOfEvictedClientIsNotExecutedAgain` | Random faults on processes |
| `operator/check_hold_expiry_through_faults` | `LogTimeTest.restartedSuccessorContinuesTheLeadersLogTime` | The same |
| `upgrade/check_operator_changes` | `OperatorRequestTest.laterChangeRunsHoweverItsMessagesAreDelayed` | The same |
| `operator/check_recoveries`, `storage/check_interrupted_recoveries` | `InterruptedRecoveryTest.winnerLosesPowerAtDiskOperation` | The same |
| `rollback/check_false_alarms` | `CampaignTest.intactReplicaDoesNotStopAsReverted` | The same |
| `operator/check_storage_faults`, `rollback/check_intact_restarts` | `StorageCrashTest.recoversAcknowledgedWritesAfterEveryFault`, `ExternalWatermarkTest.powerLossAtAnyOperationKeepsTheAcknowledgedStateAndFlagsNoIntactDisk` | Faults in the real system calls |
| `clients/upload_circulates_on_slow_link`, `clients/upload_fails_on_shared_uplink` | `LargeMessageTest.slowUploadToALiveReplicaIsSentOnce` | One uplink that all connections share |
| `clients/pipelined_commands_expire_under_budget`, `clients/several_sessions_expire_under_budget` | `SessionOutcomeTest.windowOfLargeCommandsFitsThePendingBytesOfTheSmallestHeap`, `.noSequenceOvertakesOneThatTheGatewayRefused` | Several sessions at a real replica |
| `history/hold_expires_early_after_peer_timeout` | `ReplicaTimeTest.outdatedReadingCountsNoTimeTwice` | The hold itself, during peer timeouts |
| `upgrade/stalled_follower_fails_backups` | `StalledDiskReadinessTest.stalledFollowerIsNotReadyAndIsNoCompleteFeedCopy` | The backup beside a hung disk |
| `upgrade/unreadable_oldest_segment_blocks_backups` | `FeedReadErrorTest.fullyUnreadableSegmentCountsAsLostUntilItsErrorsEnd` | The backup beside an unreadable segment |
| `operator/upgrade_with_truncated_feed` | `FeedHistoryTest.unrecordedTruncationIsReportedWhileAReplicaIsDown`, `FeedTest.indexesThatADirectoryOfVersion1HasDeletedAreAnExpiredGap` | A truncated feed that cffc894 itself wrote |

The Go checker in `history/history` and the load in `history/stress` were tools of one tester. `tools/audit` and `sunlog bench` do their jobs.

## The first testers' cases whose set-up no longer passes

No list of these 17 cases was kept. This one is reconstructed from the bugs' entries and from the scripts that had a modified copy in `tools/reproductions`; the originals were not run again.

| Original script | Cases | Why its set-up fails | Replacement |
|---|---|---|---|
| `rollback_with_learner_holder`, also with `--identity` | 2 | The watermark exposes the rollback | `ConnectedHolderTest.saleSurvivesDeadLeaderAndRollback`, `.writesResumeBesideAnUnreliableHolderOnceASeventhReliableReplicaReturns` |
| `rollback_with_slow_holder`, `k1_hung_holder`, `k1_holder_without_quorum` | 3 | The same | `ConnectedHolderTest.saleSurvivesDeadLeaderAndRollback`, `.writesResumeAfterRollbackWithoutReboot` |
| `k1_returning_holder_truncates` | 1 | It needs the loss of the sale | `ReturningHolderTest.holderThatHadNotSavedTheCommitKeepsTheSaleOutsideItsLog` |
| `damaged_holder_truncates_committed_entries` | 1 | The same | `ReturningHolderTest.damagedHolderStopsAndKeepsItsCommittedEntries` |
| `lost_acknowledgement_is_counted` | 1 | It needs an undetected rollback | `LostAcknowledgementTest.leaderDoesNotCountAcknowledgementOfEarlierStart` |
| `k1_dead_holders` | 1 | It needs an answer while both other holders are dead | `test_volume_snapshot` |
| `corrupt_log_tail_reported_as_intact`; `n2_no_evidence`, also with `--zeroed-tail` and `--copy-over` | 4 | The same | `test_torn_last_frame`, `test_zeroed_last_frame`, `test_copy_over_the_existing_files` |
| `k8_feed_record_lost`, also with `--corrupt-snapshot` | 2 | Its own fault delays the readiness that it waits for | `test_feed_survives_a_corrupt_snapshot_and_the_replacement_of_each_disk`, `FeedHistoryTest.damagedSnapshotOfTheLastHolderLosesNoRecord` |
| `k9_conditions` | 1 | It waits for a lease read on default settings | `StoppedCallerClockTest.defaultSettingsGiveNoStaleRead`, `test_paused_leader_answers_no_stale_read` |
| `restore_after_recovery_reissues_ids` | 1 | It needs a restore that starts below the recovered ids | `test_restore_after_a_recovery_reissues_no_order_id` |

`ticket_order_after_leader_pause` and `change_undone_after_leader_pause` passed only with `leases=true`. Their tickets are gone, and `OperatorRequestTest.delayedCopiesOfPinDoNotUndoLaterPin` has their promise.
