# Planted bugs

A passing test says little until it has been seen to fail. Each bug below removes one rule from the core, from outside.

## Design

| Question | Choice | Not chosen |
|---|---|---|
| How to state a bug | A string replacement that ignores whitespace. One of 42 went stale in a large rewrite of the core | Patch files, which break with any nearby edit |
| How to build | Maven once; then `javac` on the edited files, placed first on the class path. All 42 take about 2 minutes with 4 jobs | A Maven run for each bug |
| The core's own checks | Disabled for every bug; an exception is not a catch | Removing only the check that trips, which is easy to get wrong |

## Results

The scenarios catch 42 of 42. They were written with these bugs in mind, so that shows that each test can fail, and not that
the tests find unknown bugs. Of the 28 bugs that also ran against the campaign's 2,000 seeds, the seeds missed 5.
The seed column is mostly from a slightly earlier core; `--both-suites` fills it again.

| Bug | What is wrong | Scenario | First failing seed |
|---|---|---|---|
| `election-quorum-5` | A majority elects a leader | `ElectionTest#replicasThatMissedSaleElectNoLeaderUntilOneOfItsHoldersReturns` | seed 3: INVALID_ELECTION |
| `vote-for-shorter-log` | A voter does not compare the candidate's log with its own | `ElectionTest#candidateWithoutSaleGetsNoVoteFromItsHolder` | seed 5: LOST_COMMITTED_ENTRY |
| `vote-in-start-term` | A replica votes in the term in which it started | `ElectionTest#replicaThatRestartsBetweenTwoCandidatesVotesOnceInTheTerm` | not caught |
| `no-withholding-after-start` | A replica votes in the first second after its start | `ElectionTest#restartedReplicaWithholdsItsVoteForOneSecond` | not caught |
| `commit-earlier-term` | A leader commits by counting an earlier term's entry | `ElectionTest#entryOfEarlierTermIsNotCommittedByCountingItsCopies` | seed 1: PREMATURE_COMMIT |
| `no-step-down` | A leader that cannot commit stays the leader | `PartitionTest#leaderThatReceivesNothingStepsDown` | seed 19: LIVENESS |
| `one-step-quorum-change` | A quorum change takes one entry | `QuorumChangeTest#sixReplicasCutFromChangingLeaderNeitherSellNorReadStale` | seed 3: UNSAFE_QUORUM_CHANGE |
| `overlapping-quorum-steps` | The second step of a quorum change does not wait for the first to commit | `QuorumChangeTest#sixReplicasCutFromChangingLeaderNeitherSellNorReadStale` | seed 13: OUTDATED_READ |
| `configuration-not-reverted` | A truncated configuration stays in force | `QuorumChangeTest#overwrittenQuorumChangeIsReverted` | seed 371: UNSAFE_QUORUM_CHANGE |
| `read-quorum-from-gateway` | A quorum read takes r from the gateway's own log | `QuorumChangeTest#quorumReadAtGatewayWithStaleConfigurationSeesSale` | seed 935: OUTDATED_READ |
| `handoff-without-boot-id` | Any start of the target takes over | `HandoffTest#targetThatLosesItsUnsyncedEntriesDoesNotTakeOverTwice` | seed 135: INVALID_TAKEOVER |
| `retransmission-delays-election` | Retransmissions after a handoff count as a leader's messages, and never end | `HandoffTest#handoffToTargetThatPausesEndsInElection` | seed 14: LIVENESS |
| `read-before-no-op` | A new leader answers probes before its first entry commits | `StaleReadTest#newLeaderAnswersNoReadBeforeItsFirstEntryCommits` | seed 2: OUTDATED_READ |
| `no-term-confirmation` | The leader's reply alone completes a leader read | `StaleReadTest#deposedLeaderAnswersNoReadOnDuplicateOrLaterTermReplies` | seed 16: OUTDATED_READ |
| `later-term-confirms` | A reply from a later term confirms the leader | `StaleReadTest#deposedLeaderAnswersNoReadOnDuplicateOrLaterTermReplies` | seed 461: OUTDATED_READ |
| `probe-reply-counted-twice` | A duplicate probe reply counts again | `StaleReadTest#deposedLeaderAnswersNoReadOnDuplicateOrLaterTermReplies` | seed 16: OUTDATED_READ |
| `probe-reply-from-other-boot` | A gateway accepts probe replies to its earlier start | `StaleReadTest#probeRepliesToEarlierStartOfGatewayAreIgnored` | not caught |
| `probe-reply-serves-later-round` | A probe reply counts for the newest round, whichever it answers | `StaleReadTest#lateProbeRepliesDoNotConfirmLaterReads` | seed 10: OUTDATED_READ |
| `no-apply-wait` | A leader read does not wait for the leader's commit index to be applied | `StaleReadTest#leaderReadWaitsUntilGatewayHasAppliedTheSale` | seed 3: OUTDATED_READ |
| `no-conflict-wait` | A quorum read does not wait for conflicting entries | `StaleReadTest#quorumReadWaitsOnlyForUnappliedEntryThatConflicts` | seed 1: OUTDATED_READ |
| `no-conflict-retest` | A quorum read that has waited is not tested again | `StaleReadTest#quorumReadThatWaitedForRefundAlsoWaitsForResale` | seed 181: OUTDATED_READ |
| `acknowledgement-before-fsync` | A follower acknowledges entries before its fsync | `DiskFaultTest#saleIsNotAcknowledgedBeforeThreeFsyncs` | seed 1: PREMATURE_COMMIT |
| `leader-counts-itself-before-fsync` | A leader counts its own entries before its fsync | `DiskFaultTest#saleIsNotAcknowledgedBeforeThreeFsyncs` | seed 1: PREMATURE_COMMIT |
| `vote-before-fsync` | A voter replies before its term is durable | `DiskFaultTest#voteIsNotSentBeforeItsTermIsDurable` | not run |
| `damage-ignored` | A log that recovery has shortened is not flagged | `DiskFaultTest#holderOfSaleWithCorruptRecordDoesNotVoteOnItsShortenedLog` | not run |
| `wiped-replica-votes` | A learner on an empty disk votes | `RestartTest#wipedReplicaGivesNoVoteToCandidateThatStillCountsIt` | not run |
| `learner-acknowledgement-counted` | A learner's acknowledgement counts toward a commit | `RestartTest#acknowledgementsOfLearnersCommitNothing` | seed 1: PREMATURE_COMMIT |
| `rollback-not-detected` | A peer's later mark does not refuse the disk | `RestartTest#rolledBackDiskIsRefusedAlsoAfterSecondRestart` | not run |
| `start-mark-forgotten` | A learner that restarts is judged by its new mark | `RestartTest#rolledBackDiskThatReplicatesBeforeItIsValidatedIsStillRefused` | not run |
| `recovery-without-consent` | All replicas elect a leader after three lost disks, without the operator | `DisasterRecoveryTest#dryRunNamesTheLossAndChangesNothing` | not run |
| `no-fencing` | A directory from before a recovery is admitted | `DisasterRecoveryTest#directoryFromBeforeRecoveryIsFenced` | not run |
| `no-deduplication` | A retry is executed again | `NormalOperationTest#retryAtAnotherGatewayGetsTheFirstResult` | not run |
| `evicted-session-accepted` | An evicted client id starts a new session | `RetryTest#retryOfEvictedClientIsNotExecutedAgain` | not run |
| `sessions-lost-in-snapshot` | A snapshot's sessions are not restored | `RetryTest#retryAfterSnapshotElectionAndRestartGetsTheFirstResult` | not run |
| `pins-lost-in-snapshot` | A snapshot's pins are not restored | `ControllerTest#pinsSurviveElectionRestartsAndSnapshotInstall` | not caught |
| `log-time-runs-ahead` | A follower's log time restarts one second ahead, so holds expire early | `NormalOperationTest#holdExpiresAfterLeaderChangeButNeverEarly` | seed 2: HISTORY |
| `no-proxying` | A gateway without contact to the leader does not proxy | `PartitionTest#leaderThatReachesOnlyTwoFollowersServesEveryRegionThroughThem` | seed 56: LIVENESS |
| `no-admission-limit` | A gateway holds any number of requests | `ResourceBoundTest#excessWritesAreAnsweredAtOnceAndNeverEnterTheLog` | not run |
| `unbounded-retention` | A slow follower keeps any length of log | `ResourceBoundTest#logLengthAndDiskUseLevelOffWhileFollowerAcknowledgesSlowly` | not run |
| `compaction-during-transfer` | The leader deletes the snapshot that a follower is fetching | `SnapshotTest#transferThatSpansTwoSnapshotsIsNotRepeated` | not run |
| `cache-never-evicted` | The whole log stays in memory | `ResourceBoundTest#logLengthAndDiskUseLevelOffWhileTwoFollowersGetOneEntryInTen` | not caught |
| `unbounded-backlog` | A leader that cannot commit keeps appending | `ResourceBoundTest#leaderThatCannotCommitStopsAppending` | not run |

## Leases, and later rules

Each of these 33 is caught by its own scenario, and the 42 above still are. Three of those had gone stale with the leases.
`no-withholding-after-start` belongs to term leases too.

| Bug | What is wrong | Scenario | Caught by | Failing seeds of 100 |
|---|---|---|---|---|
| `no-drift-margin` | A promise is used in full | `TermLeaseTest#leaseOnSlowestClockEndsBeforePromisesOnFastestClocks` | EXPIRED_LEASE_CONFIRMED | 15 |
| `promise-timed-from-arrival` | A promise is timed from its reply's arrival | `TermLeaseTest#lateHeartbeatRepliesGiveNoLease` | EXPIRED_LEASE_CONFIRMED | 32 |
| `one-lease-confirmation` | One replica confirms a lease read | `TermLeaseTest#frozenLeaderGetsNoSecondConfirmationOfItsExpiredLease` | OUTDATED_READ | 1 |
| `learner-promise-counted` | A learner's promise counts toward a term lease | `TermLeaseTest#learnerDoesNotCompleteMajority` | LEARNER_COUNTED | 79 |
| `other-term-promise-counted` | A promise for any term counts toward a term lease | `TermLeaseTest#promisesForLaterTermGiveNoLease` | EXPIRED_LEASE_CONFIRMED | 1 |
| `minority-lease` | The first 100 seeds catch 22 of the 31 that ran against them. The other 9 rest on their scenarios; more seeds were not tried.

Four promises of nine are a term lease | `TermLeaseTest#fourOfNineHoldNoLeaseAlthoughTheyCommit` | An assertion | 64 |
| `higher-term-ends-withholding` | A replica that learns of a higher term votes at once | `TermLeaseTest#higherTermDoesNotEndWithholding` | EARLY_VOTE | 4 |
| `expiry-without-intent` | A hold's expiry bypasses the holder | `RegionalReadTest#holdExpiryPassesThroughHolder` | INVALID_INTENT | 38 |
| `grant-replaced` | A scope is granted again while its grant is open | `RegionalReadTest#scopeIsGrantedAgainOnlyAfterItsRevocation` | GRANT_REPLACED | 48 |
| `intent-dropped-by-timeout` | A holder forgets its intents after 1 s without progress | `RegionalReadTest#intentOutlastsEveryTimeout` | OUTDATED_READ | 1 |
| `intent-dropped-by-snapshot` | A holder forgets its intents when it installs a snapshot | `RegionalReadTest#intentOutlastsSnapshotThatLacksIt` | OUTDATED_READ | 0 |
| `intent-dropped-when-appended` | A holder drops an intent that is in its log but not applied | `RegionalReadTest#intentOutlastsItsArrivalInTheHoldersLog` | OUTDATED_READ | 7 |
| `no-intent-conflict-wait` | A regional read ignores the pending intents | `RegionalReadTest#onlyReadThatConflictsWithIntentLeavesTheRegion` | OUTDATED_READ | 17 |
| `grants-lost-in-snapshot` | A snapshot's grants are not restored | `RegionalReadTest#leaderThatStartedFromSnapshotHonorsItsGrant` | INVALID_INTENT | 0 |
| `no-wait-on-revocation` | A revocation does not wait for the last renewal to expire | `RegionalReadTest#revocationAwaitsLeaseExpiryOfUnreachableHolderWithSlowClock` | EARLY_REVOCATION | 33 |
| `renewal-while-revoking` | A grant is renewed until its revocation is appended | `RegionalReadTest#revocationAwaitsLeaseExpiryOfUnreachableHolderWithSlowClock` | EARLY_REVOCATION | 23 |
| `renewal-timed-from-arrival` | A renewal is timed from its reply's arrival | `RegionalReadTest#lateRenewalDoesNotRestoreRevokedGrant` | EXPIRED_LEASE_CONFIRMED | 0 |
| `no-renewal-at-handoff` | A new leader does not wait for its predecessor's renewals | `RegionalReadTest#newLeaderAwaitsExpiryOfItsPredecessorsRenewals` | EARLY_REVOCATION | 2 |
| `holder-reads-unconfirmed` | A holder answers its own clients without its peer's confirmation | `RegionalReadTest#frozenHolderGetsNoSecondConfirmationOfItsRevokedGrant` | OUTDATED_READ | 0 |
| `neighbor-reads-unconfirmed` | A gateway sends a holder a read without confirming the grant | `RegionalReadTest#readNeedsTermLeaseOnBothReplicas` | An assertion | 0 |
| `holder-does-not-confirm` | A holder relies on the other replica's confirmation alone | `RegionalReadTest#readNeedsRenewalOnBothReplicas` | An assertion | 0 |
| `read-before-grant-is-applied` | A holder answers as soon as the grant is in its log | `RegionalReadTest#holderAnswersNoReadBeforeItHasAppliedTheGrant` | OUTDATED_READ | 1 |
| `read-after-release` | A holder answers after its release | `RegionalReadTest#holderAnswersNoReadAfterItsRelease` | OUTDATED_READ | 0 |
| `grant-without-term-lease` | A renewal alone confirms a grant | `RegionalReadTest#readNeedsTermLeaseOnBothReplicas` | An assertion | 2 |
| `intents-out-of-order` | The leader appends an intent after a later one | `RegionalReadTest#lateAndDuplicateIntentsAreNotAppended` | INVALID_INTENT | 13 |
| `intent-appended-twice` | The leader appends a copy of the last intent | `RegionalReadTest#lateAndDuplicateIntentsAreNotAppended` | INVALID_INTENT | 14 |
| `grant-to-earlier-start` | A restarted holder uses the grant of its earlier start | `RegionalReadTest#restartedHolderDoesNotUseGrantOfItsEarlierStart` | An assertion | 2 |
| `intent-never-resent` | A lost intent is not sent again | `GrantedWriteTest#lostIntentIsSentAgainAlthoughItsGatewayIsDead` | An assertion | 0 |
| `handoff-restarts-revocation` | Planned handoffs postpone a failed holder's revocation without end | `GrantedWriteTest#frequentHandoffsDoNotPostponeRevocationForever` | An assertion | 0 |
| `peer-marks-forgotten` | A replica forgets its peers' marks when it restarts | `RestartTest#peersRememberMarksAcrossTheirOwnRestart` | PEER_MARK_FORGOTTEN | 22 |
| `peer-marks-never-saved` | A replica saves its peers' marks only with another change of its metadata | `RestartTest#peersRememberMarksAcrossTheirOwnRestart` | PEER_MARK_FORGOTTEN | 18 |
| `catch-up-hides-better-leader` | A leader that hears only lagging followers waits for them | `SlowDiskTest#leaderThatHearsOnlyLaggingFollowersStepsDown` | An assertion | not run |
| `snapshot-voter-not-counted` | A voter that fetches a snapshot does not count toward the quorum check | `SnapshotTest#voterThatFetchesSnapshotCountsTowardTheQuorumCheck` | An assertion | not run |

The first 100 seeds catch 22 of the 31 that ran against them. The other 9 rest on their scenarios; more seeds were not tried.

Four promises of nine would be safe beside an election quorum of 7, so `minority-lease` cannot cause a stale read there. Two of
five would not be, and the monitor requires a majority at every size.

## Wrong guesses

- `damage-ignored` was first caught only by the text of a message: the peers' marks exposed the shortened log anyway. Its
  present scenario kills every peer that knows the mark, and the bug then loses a sale.
- `renewal-while-revoking` first survived: the holder in its scenario still received the request to release, and so no wait
  was needed. The scenario now drops that request.
- The first tool read sources from the working tree, not from its copy, so an update during a run broke 14 bugs.
- The disk bound of the slow-follower scenario was first 12 snapshot intervals, then 16. Both overlooked part of what the design
  retains: five intervals of up to 1.5 times the nominal size, in half-filled segments. At 20 it still catches `unbounded-retention`.
- The slow-transfer scenario first demanded exactly one transfer. A second is legitimate if the offered snapshot is deleted before
  the first chunk request arrives, so it now allows two before the install and none after.
- `unbounded-retention` later survived, once a follower that loses entries got a snapshot and no longer held back compaction.
  A follower with a slow disk loses none, and a new scenario with one catches it.

## A real bug

After an install, an offer that was still in flight started a second snapshot transfer, which competed with the log entries.
A follower now ignores offers for 1 s after an install (`SnapshotTest#transferThatSpansTwoSnapshotsIsNotRepeated`).

## Bugs that later rules masked

Six planted bugs survived after the fixes, and one exhausted its test's heap. No rule was redundant, and each has a new test.

| Bug | Its new test |
|---|---|
| `draining-holder-never-campaigns` | No voter fetches the holder's log tail |
| `snapshot-voter-not-counted` | An election is possible, so the leader does not wait for the catch-up |
| `slow-link-not-bypassed` | Only the direction to the leader is slow, so the gateway does not lag |
| `reported-sender-without-reply-ignored`, `conflict-test-without-timeout`, `ramp-counts-as-overload` | A unit test of the rule |
| `regional-answers-unbounded` | 32 MiB of answers, which fit in the heap |

## Planted bugs that survive

At 57f1771a, 514 of 523 were caught. Neither the scenarios nor the seeds caught these: `lost-own-entries-ignored`, `catch-up-hides-better-leader`, `remaining-time-from-own-log-time`, `catch-up-slower-than-log`, `catch-up-source-kept`, `start-forgets-size-retention`, `converted-prefix-is-gap`, `stall-restarts-candidate-wait`.
Their tests no longer depend on those rules; why was not traced. The run at ec9c69fd hid this, because an expected failure that had begun to pass counted as a catch.
`retained-index-not-saved` survived too, because a second call saves that index. It now removes both.

## Why the eight survived

A later rule masked each in its test. Five rules still matter in a nearby case, which is now tested.

| Bug | What masked it | Outcome |
|---|---|---|
| `lost-own-entries-ignored` | The successor's append also stops a reverted leader | Tested with the successor cut off. The bug then applies a forked entry |
| `remaining-time-from-own-log-time` | The leader's bound covers an isolated peer | Tested with a connected successor |
| `catch-up-slower-than-log` | A growing lag replaces the source | Tested with every path congested |
| `catch-up-source-kept` | The same | Tested on an idle log |
| `converted-prefix-is-gap` | The scenario's directories still had their retention index | Tested on one directory without it |
| `catch-up-hides-better-leader` | The step-down for a late commit, after 2 s instead of 3 s | Rule deleted |
| `stall-restarts-candidate-wait` | `VoterStalls` keeps a stalled voter among the `e` | Rule deleted, with `ElectableTime` |
| `start-forgets-size-retention` | Not traced | Its code went with the retention index in the log |

`catch-up-hides-better-leader` differs from the later rule only if the election needs the leader's own vote. With two replicas dead and a leader that hears only three lagging followers, the rule made it step down, and nobody was elected in 10 s. No seven replicas are connected there.

`stall-restarts-candidate-wait` was compared on 96 patterns: two dead replicas, and a needed voter that stalls or is cut off for 0.55 to 3.2 s after each 8 to 700 ms. The time to the election was equal in 94, and differed by 1 and 2 ms in the others.

## After the redesigns

The eight survivors above have tests, or went with their rules. All 518 planted bugs then ran against their own tests only, and 509 were caught. New rules had masked the tests of the others, or their set-ups threw first.

| Bug | Cause | Change |
|---|---|---|
| `vote-for-shorter-log` | The voter had learned of the commit, which refuses that log too | Its test drops the commit's reports |
| `fast-vote-by-learner` | An empty disk has no epoch, and receives no ballot | A new test with an unverified disk |
| `snapshot-omits-retention-index` | Its test passed with the bug; the cause was not traced | A new test restarts one replica from a later snapshot |
| `later-term-confirms` | Probably no later term's reply reaches the scenario's leader: its first probes go only to its neighbour | It names `ReadRoundTest`, which catches it. The scenario no longer shows this rule |
| `log-time-runs-ahead` | A new leader now discards up to 1 s of gain | The bug adds 3 s |
| `probe-reply-serves-later-round` | It also broke the set-up's term confirmation | It spares those rounds |
| `unmovable-tail-not-refused` | Its test saw only the replica's exception | The test asserts that no election starts |
| `answered-heartbeats-not-checked`, `failed-leader-campaigns-during-fetch` | Not traced. The durable counter and the changed fetch of a tail may have made their rules redundant | **None: they survive their own tests.** The other scenarios and the seeds were not run against them |

Each of the first seven is now caught, and its test passes without it.

## Before release 0.1.0

All 609 planted bugs ran on 13f822d0, and 602 were caught. The other seven passed their own tests, and the search of all scenarios exceeded its 600 s on the busy machine, as did the run of the seeds without a bug.
Each of the seven now fails its test, which passes without it. No rule was missing from the product; later rules had masked the tests.

| Bug | Cause | Change |
|---|---|---|
| `commit-earlier-term` | A term's first commit includes its padding, which implies the rule | The bug removes both conditions |
| `conditional-commit-without-boot-id`, `conditional-commit-with-unconfirmed-start` | The leader withdrew its offer before the gateway's fsync, so the test asserted nothing about the gateway | The test holds the withdrawal back |
| `lost-commit-index-awaited` | The next leader's padding passed the five lost indexes | A second case loses 2,000 |
| `skipped-sequence-runs-twice` | An earlier step of the test had expired the skipped sequences | A new test without that step |
| `no-operator-reserve` | The bug called a check that now always passes without a leader | It asks the gate directly |
| `retries-sustain-backlog` | At 20 Mbit/s the initial window is small enough | A second case has 10 Mbit/s |

The search for the last case found HANG-260. The longest gap in a gateway's writes, of 15 s observed, from 20 s after a burst of 4 MB whose callers retry:

| Each replica's link, Mbit/s | 20 | 10 | 6 | 4 | 2 |
|---|---|---|---|---|---|
| As it is, s | 3.0 | 8.7 | 8.8 | 15 | 15 |
| Without the window's reaction to congestion | 0.9 | 15 | 15 | 15 | 15 |

At 4 Mbit/s the term reached 24 in two minutes, and nothing committed in the first 20 s. The probable cause, by arithmetic: the initial window is sized for the design rate, about 570 KB in Tokyo, so each copy of it delays the leader's heartbeats by over a second, and a new leader begins with it again once the congestion is forgotten.
A smaller initial window would delay the backlog after every election at the peak, on links that are 250 times faster. That trade was not made.
