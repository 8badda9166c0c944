# WRONG-491: a fast follower's gain in a partition ends a hold early

**Found by** [an independent tester](independent-test-of-the-protocol-fixes.md) (a model), by reading the fix of [WRONG-400](wrong-400-a-followers-fast-clock-ends-holds.md), and then on five processes with a preloaded clock.

**Symptom.** The log is idle. One follower runs 10% fast and is cut off. When the partition heals, a restarted replica hears that follower, but not the leader. The leader fails, and the restarted replica wins. The fast follower never leads.

| Clock | Partition | `ttl_s` | Free after |
|---|---|---|---|
| 10% fast | 40 s | 75 | 74.7 s |
| 10% fast | 80 s | 115 | 109.7 s |
| Correct | 40 s | 75 | 75.7 s |

**Cause.** `HeartbeatExchange.boundLogTime` takes one follower's log time "as of its last leader's message". That is the follower's own time, not the leader's: only a new entry sets it back. Its replies carry its highest log time, which keeps the whole gain even after the peers have disproved it.

## Fix

No follower's own time counts alone any more, so `boundLogTime` is gone. A replica keeps the latest log time that a leader's heartbeat reported for its last entry, and a leader its own confirmed time.
It forwards that in `LeaderLogTime`, when a peer without a leader and with the same last entry answers its heartbeat. The follower's clock is no part of that value, so its rate does not matter.

The same mistake was in two more places. An online backup and a recovery's first entry took the highest log time, which keeps a gain that the peers have disproved. Both now take the corrected one, as an election already did.

## Options

All but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| The reply reports the corrected time | It leaves the round trip between the leader's first message and the reply that corrects the clock. The same field also bounds `expires_in_s` from above |
| A follower sets its time back to each leader's heartbeat | Any append ends the silence, before a heartbeat has corrected the time. A delayed heartbeat would also set correct clocks back |
| Put the leader's time into a field that followers leave 0 | Protocol 4 reads `leaderLogTimeMillis` as "the sender leads", and `unreachableLogTimeMillis` as an upper bound |
| Report the gain as `leaderSilenceNanos` | The router would take a fast follower for one without a leader |
| A new field in the reply | The codec has one layout for each message, so the upgrade would need a restart of all replicas |
| **A new message, only to a peer of protocol 5** | Chosen |

**Cost.** One message of about 15 bytes for each heartbeat, only while the recipient has no leader and the last entry is over 500 ms old. No election waits for it.
During a rolling upgrade, a single follower of 0.1.0 gives a restarted replica no time, so holds can end late. A replica of 0.1.0 keeps its own bug until it is upgraded.

**A gain.** The old rule worked only for 1 s after the leader's last message, as a reply reports no longer silence. The leader's time has no such limit, so after a longer outage a hold no longer regains the idle time before it.

**Tests.** In `LogTimeTest`, these failed before: `fastFollowerThatReturnsFromAPartitionShortensNoHold`, `leadersLogTimeSurvivesALongOutageOnOneFollower` and `backupOfAFastFollowerOmitsItsGainInAPartition`. Each has a planted bug.

The recovery got its test later: `recoveryFromAFastFollowerOmitsItsGainInAPartition`. The fix held. Two first versions passed without it too: after partitions of 25 and 100 s the highest time happened to have no gain, and the log time after a recovery does not show its entry's.
