# Independent test of identity, recovery and restore

By an independent tester (a model), who wrote none of the code under test.

## Runs

| What | Count | Result |
|---|---|---|
| `check_interrupted_recoveries.py`: three processes, holds, extensions, purchases, releases and refunds; SIGKILL of all, recovery from one disk, and another SIGKILL 0 to 0.6 s into it | 14 recoveries, 9,622 acknowledged writes, 30 new ids | Every write that the survivor held kept its effect, and no id named two seats |
| `Interruptions`: six kills, power losses, pauses or partitions during a bootstrap, a restore, an upgrade's election and a recovery, in the simulator | 150 seeds each; 10 run by default | No hang and no violation |
| A directory that the real 30b2e9ac had recovered, put back after a new recovery from an older copy | 1 | Fenced, and the term did not rise. Now `RecoveryGenerationTest.directoryOfAnEarlierReleasesRecoveryIsFenced` |
| A restored directory put into a running cluster: new, recovered or restored, with higher or lower indexes | 5 | A higher one stops and keeps its data; a lower one is replaced by a snapshot |
| Two backups restored on two replicas | 1 | One history. The random index decides which, so the older backup can win |
| A bootstrap or a restore on three processes, with a SIGKILL 0 to 0.4 s into its election | 4 and 4 | One epoch each, with the restored orders |
| A recovery of a leader's 256 uncommitted entries, about 11 MiB | 1 | All three replicas then list the same 80 orders |
| All disks emptied under a `log_id` | 2 | No cluster forms, and the status says why |
| Planted bugs of this area | 39 | Each is caught by its own test |

The real tails were short, because each append carries the commit index: a command that names an id of the same tail needs a pipelining client, and only `MovedTailTest` has one.
The script's first run ended after two recoveries with an error of its own, and the first bootstrap test granted no permission.

## Findings

- The default `moveCommand` changed results silently: [recovery-needs-move-command.md](recovery-needs-move-command.md).
- The simulator did not check a moved write's result. `MovedWrites` now requires each moved command that had been executed to have the same feed entry, apart from shifted ids.
- `LogMonitor` forgot earlier winners at every election by all replicas. It now does so once for each epoch.

## WRONG-55 stays open, and is not impossible

Until all replicas have run this release together, two logs of cffc894 or e15b2a44 with one `cluster_id` and epoch term look alike.

No upgrade step closes that. A step sees only the directories that are in place, and would give its id to a foreign one as well; a configured `log_id` does exactly that.
Waiting for all replicas before serving fails likewise, because the foreign directory votes. A step can only keep the operator from replacing a directory in the window, and the upgrade guide now says how to recognize it.

The inputs do differ, so there is no impossibility argument: a comparison of content at a common index would expose the directory. The present digests cover only cached entries and
the ends of snapshots, so that needs reads of the feed and a new exchange. Only for directories without a common retained index is no rule possible: their files can equal those of a replica of this log that was stopped for long.

## Review of the changed tests

| Test | Verdict |
|---|---|
| `CheckoutContract.reportsAnOrderAsMissing...` (two) and `doesNotRefundAReplacementThatTheRetentionHasDeleted` | A real regression, accepted: 30b2e9ac refunded these buyers, and now a person must decide. The same input also made it refund a buyer who kept the seat |
| `emptyDiskDoesNotJoinTheEpochOfItsFirstHeartbeat` | Weaker. An empty disk does enter the epoch of one foreign replica that reports a leader. That needs a second live process of an earlier cluster, and the disk is then fenced |
| `recoveryBySurvivorWithoutAnEpochSharesNothingWithEarlierDirectories` | Later, but as safe: the directory is ignored at once, and stopped when the cluster serves |
| The rest of `UnrelatedEpochTest` | As strict, or stricter |

## Not checked

The other changed tests of recovery and restore line by line, the checkouts on real processes, an upgrade with kills on real processes, the systemd unit and the container's mount.
