# Review of the last losses and of the replaced tests

A model that wrote none of the changes after 4ffb140a reviewed them. It changed no product code, and ran no real processes.

## Remainders that had no test

Each new test is expected to fail, and fails at its last assertion.

| Bug | Test | Seeds that fail | Control |
|---|---|---|---|
| [LOSS-262](loss-262-former-leader-discards-its-copy.md) | `FormerLeaderFeedTest.leaderKeepsItsCopyIfItCrashesJustAfterTheInstall` | 8 of 8: no replica has the record | 4 of 4 pass if the file is written before the kill |
| [LOSS-313](loss-313-a-copied-state-votes.md) | `LogComparisonTest.copyOfAForkAfterTheLastStoredCommitConfirmsNoState` | 8 of 8: a seat of the absent replicas' fork is sold again | 4 of 4 pass if the commit is stored |
| [HANG-530](hang-530-fragments-wait-twice.md) | `BlackHoleTest.writesResumeAlthoughTheVoterNeedsAShortCatchUpBeforeTheFragments` | 20 of 20. Four were timed, at 12.1 to 12.8 s | 2 of 2 pass without the last entries, in 7.3 and 7.8 s |

LOSS-313's test never starts the forked replicas, because the simulator rejects a forked entry in a log. That they would be fenced follows from reading `StateComparison`.

**HANG-530's remainder is not only HANG-21.** With the default chunk size, all 60 seeds of the original scenario pass, but in 7.1 to 7.5 s. So timeouts use most of the 10 s, and the snapshot's transfer starts only after 4.3 s.
With the small chunks, the same 11 seeds all take 12.0 to 12.1 s, and in each the holder is elected a second time. The slowest passing seed takes 9.4 s.
Left to try: skip the holder as the catch-up's source, and extend its backoff while the voter makes progress.

Four earlier versions of the test passed on all seeds tried, in 8.1 to 9.7 s, and one on 3 of 20: their catch-up ended before the holder's backoff.

## Replaced tests

| Test | Was the old one wrong? | As strict? |
|---|---|---|
| `OtherClusterTest.newClientDoesNotUseAnotherClusterThatAnswersFirst` | Yes. It asserted a mismatch in the tracker, and not that no request is sent | Yes, with `...ThatAloneAnswers`, which keeps the old input of one answer and is still expected to fail. With the wait disabled, the new test fails: 21 requests reach the other cluster |
| `TimeSearchTest.timeBeforeAllClocksStepBackRestoresNoLaterEntry` | No. Only its annotation was removed | Unchanged. But the new `...ForGoodIsExactOrRefused` omits the time after the last entry before the step, which is the one that the old test asks for, and which fails. See below |
| `RouterTest.sendsEverythingToRestartedGatewayThatHasNoNeighbor` | No. It is no fault test, and described a policy that [was changed on purpose](restart-under-load.md), at a recorded cost | Yes, for the new policy. One test bounds the share at 0, 1.5 and 2 s, and another keeps the old 100% if no established gateway exists |
| `PeakLoadTest.test_writes_resume_within_10_s_...` | No. Only its marker was removed | Unchanged, but **the removal is unproven**. It was not run on the final code, its workload had 25,778 unknown outcomes on 22 busy cores, and CI skips it. Its twin for 5 s asserts a target, not a promise |
| Two in `PagedStateTest` | Outdated: loads now have four queues | Yes. They hang all four |
| `ExpiryScheduleTest` | No | Stricter: 40,000 holds instead of 20,000, with the same assertion |
| `TcpStateTest`, `TransferPacerTest`, `ResultBacklogTest`, `DelegatedReadInstallTest`, `PagedInstallTest` | No. A signature changed, or a constant became a field with the same value | Yes |

The former expected failures of LOSS-262, LOSS-313 and WRONG-491 keep their assertions. The diff removes or loosens no other.

## WRONG-450: agreed, with two corrections

A client that knows only addresses cannot tell its cluster from another that has taken all of the reachable ones. Only an id or TLS can, and requiring one would break every client that follows the manual of 0.1.0.

- The expected failure's own case could be fixed, by waiting for a majority of the listed endpoints without a limit. That would not end "every use of one endpoint", as a list of one has its majority. It would stop a client that reaches one of two gateways, so this part is a choice for availability.
- The remainder was wider than its row. If the client's own endpoints refuse the connection, as during a restart, it uses the other cluster without the wait of 1 s. Another cluster that has a majority of its addresses is used even if its own answers. The row now says both; they follow from reading `ClusterTracker`.

## WRONG-479: a fix is left

The argument shows that no *exact* index is possible, since a correction of fast clocks writes the same archive. A refusal is right in both cases, and the step is visible in the archive.

| The time is | Verdict |
|---|---|
| Shown once, long after the step | Agreed. The result follows the only clock that showed it, as the manual says, and clocks that were always wrong have the same effect. A refusal is possible, but would end `--to-time` at the first correction |
| Shown twice, between the last entry before the step and the step | **Not agreed.** All clocks were right at that time, and the search silently takes its second occurrence. After a step of 100 s it restores 14 later entries: index 27 instead of 13 |

The fix that is left is the option that the entry lists as not built: link the headers of all steps, and refuse each time that the clocks showed twice. It refuses only as long a period as the step.
`TimeSearchTest.timeJustBeforeAllClocksStepBackForGoodIsExactOrRefused` accepts the exact index or a refusal, and is expected to fail.
