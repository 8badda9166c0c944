# Review of the tests that the fixes changed

A developer (a model) who wrote none of these changes read every test, monitor, planted bug and workload script that lost or changed lines
from e15b2a44 to 20aeb1cc. The verdicts are from reading, except under [Runs](#runs). Nobody else has reviewed the restorations.

## Weakened, and restored
| Test | Change | Was the old one wrong? | Now |
|---|---|---|---|
| `IncidentDashboardTest` | It expected a lag of 0, which a constant would pass | Its set-up was: the replica now catches up from a follower | The link blocks entries first. Peer, status, metric and page must agree on at least 20, and then on 0 |
| `LogMonitor` | After any revert, any replica could write a position of that term twice | Only if a reverted leader writes before its first heartbeat | Only that test allows it |
| `LivenessCheck` | Every seed ran it under load, which can hide a stall that only other traffic ends | No, but it had no load | Even seeds run with load, odd ones without |
| `NodeSessionTest` | Retries shortly after the timeout would have passed | Yes: it needed a command to be sent after its timeout | A second test forbids any retry after the timeout |
| `stale_read_on_default_settings.py` | It waited 15 s for a lease, not 60 s, and passed if a lease read happened to be fresh | Its set-up was: it needs a lease read | It waits 60 s, and any lease read fails it |

## Less coverage, left as it is
| What | Reason |
|---|---|
| Tests, examples and `workloads/` that use default settings | They now run without leases, though no line changed. A workload needs `--set leases=true` to cover them. `FaultRunTest` runs both ways |
| `NetworkFaults` | Half of the caps are now fair queues without loss. Every earlier fault still occurs |
| `DisasterPhase` | Its recoveries now always have a correct clock; only scenarios cover a missing one. It is otherwise stricter: it bounds the number of recoveries, and no longer forgets terms |
| Four planted clock bugs | They name `LocalLogTimeTest`, which checks the clock, instead of `ClockFaultTest`, which checks a hold and is unchanged |
| `ProcessMonitor` | It skips a start's replay of saved commits whose loss the test has accepted. A replica cannot know of that loss yet, so the old check was wrong there |

## As strict, or stricter
| Test | Verdict |
|---|---|
| `AUTOMATIC_WITH_LEASES` in fixtures; `leases=true` in two scripts and one configuration | The former default, so they test what they did. The campaign still draws seeds without leases |
| `CampaignTest`, `RollbackAudit`, `Participation`, `ParticipationMonitor`, `GrantMonitor`, `SimulatedReplica`, the recovery check of `LogMonitor` | Stricter: each lost an excuse |
| `FeedTest`, `BatchStorageTest` | The old ones allowed or required the loss of intact records; the new counts are exact. The tests of age gained log times and keep their assertions |
| `CopyDetectionTest` | Both old assertions, and one more |
| `StorageDamageTest` | It syncs its truncation, which a power loss could undo |
| `FeedHistoryTest.replaceDisk` | It cannot wait for readiness while it blocks the fetch. The next fault comes no later |
| `InterruptedRecoveryTest` | Term 6 no longer exceeds a recovery's term. The test still asserts that precondition |
| `SnapshotTest` | It holds the real source's messages instead of a guessed one's |
| `SlowDiskTest` | The step-down and the writes share the same 10 s |
| `IncidentReportTest` | It drops log chunks to keep its lag, and keeps its assertions |
| `Scenario.startCluster` | It still requires the move's acknowledgement, but later |
| `CheckoutContract` | Two counts asserted the hold that a refund left, which was the bug. A real recovery replaces an imitation by a refund |
| `LeaderPolicyTest`, `TransportTest`, `StorageDamageTest`, `ServerConfigurationTest` | New version numbers, and the new default |
| The other planted bugs that changed | The same faults, in moved or rewritten code |
| The other fixtures and tests | Signatures and additions |
| `replaced_disks_keep_feed.py` | Same faults and verdict as `k8_feed_record_lost.py`, whose wait for readiness contradicts the fix. It ends the delay only on a replica that is unready for 20 s |
| `restore_after_recovery_passes_its_ids.py` | The original needs a restore that starts below the recovered ids. This one fails on any such start, which every reissued id needs. It does not start the restored cluster |

## Runs
The restored tests and `stale_read_on_default_settings.py` pass (one run each).
`replaced_disks_keep_feed.py` shows the loss on e15b2a44. The four planted clock bugs, and the two of the recovery that were edited last, are caught by their tests.
Seed 1392 failed once, with a promotion just after several machines' clocks had jumped. That checkout lacked 7567242e, which bounds such jumps; the campaign passes with it.

## Tests that reviewers judged weaker

| Test | Result |
|---|---|
| `RecoveryTailTest`, power loss after 210 ms | It waits 110 ms again, and sets the simulator's maintenance interval to the server's 100 ms |
| `change_superseded_by_earlier_term_change.py --ticket` | `--late-heal` keeps the partition through the first step again. An isolated leader now issues no ticket, so the script repeats that step at the successor, as a client does. A refusal now fails the script |
| `ReplayTest`, 5 s of load | The backlog of 4,096 depends on the schedule: e15b2a44 misses it in 2 of 12 seeds, and the present code in 3. There the slow disk yields the election for 3 s (HANG-9) to peers whose campaigns the test drops; without that rule all 12 pass. A new case stops the replay at the election, and requires 4,096. Writes resume 2.7 s after the election there, so only the other cases have the bound of 2.5 s |

## Changes from c02799f8 to decec881

A reviewer who wrote none of them (a model) read them, and judged five weaker.

| Test | Result |
|---|---|
| `chmodOfAParentDirectoryIsNoEdit` gained a wait | Its case without the wait is an expected failure of WRONG-62 |
| `corruptMarkStaysEvidenceIfItsStartCrashes` lost its single flipped bit | It has both cases |
| `majorityOfAnotherFormationDoesNotStopReplicasThatHaveALeader` allowed a late stop | It checks the replicas again at its end |
| `DiskMonitor` kept a repair's target through a revert | A revert clears it |
| `restored_cluster_restart_needs_recovery.py` passes without a sale | Unchanged: it does not check that the sale was deferred deliberately |

## Testers' scripts whose set-up no longer holds

| Script | Cause | Replacement |
|---|---|---|
| `ticket_order_after_leader_pause.py`, `change_undone_after_leader_pause.py` | They pin `lease`, which is refused while leases are off | The same scripts with `leases=true` |
| `k9_conditions.py` | It waits for a lease read on default settings | `stale_read_on_default_settings.py` has the same four trials, and also fails on any lease read |
| `restore_after_recovery_reissues_ids.py` | It needs a restore that starts below the recovered ids, which is the bug | `restore_after_recovery_passes_its_ids.py` fails on any such restore. `RECOVERY_COUNT=1` has the original's single recovery |
