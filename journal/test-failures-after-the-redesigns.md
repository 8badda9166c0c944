# Test failures after the redesigns

## The problem

Several redesigns landed side by side. At 3598d3a3 five simulator tests failed, and nobody knew which were regressions.
A model that wrote none of the redesigns traced each one by its events and messages.

| Test | Cause | Change |
|---|---|---|
| `ReplayTest`, 7 s of load | A former leader waited 1 s too long before it proxied | System |
| `RevertedMachineTest`, after a handoff | The intact successor stopped as reverted | System, in c017ac48; see `wrong-27-reverted-leader-after-rolling-restart.md` |
| `FastElectionTest.deposedLeader...` | The phase of the heartbeats | Set-up |
| `RegionalReadTest.intentOutlastsSnapshotThatLacksIt` | The phase of the heartbeats | Set-up |
| `BootstrapTest.firstLeader...` | The test briefly expected a handoff | Since a58f4f76 it expects the step-down, as in 30b2e9ac |
| `MessageCodecTest.encodesAProbeReply...` | `round` became signed, so 300 is encoded as 600 | Expected bytes |
| `LentLoopStressTest` | It starts the node of `init` without the server, which delivers the permission to bootstrap | Set-up: it permits the bootstrap |

## A replaying leader proxied late

The last gateway's write came 2.66 s after the election, against a limit of 2.5 s. The first guess was the periodic metadata write, because the leader's fsync takes 500 ms here.
The trace showed another cause. Eight gateways had their answers after 1.2 s, and only the former leader's was late:

| Seconds after the election | Event |
|---|---|
| 0.50 | tokyo-1 hands off, and tokyo-2 takes over 1 ms later |
| 0.66 | tokyo-2 has committed the waiting writes. tokyo-1 has 33,000 entries to replay before it can answer |
| 0.81 | The client retries after its timeout of 5 s. tokyo-1 executes the retry itself |
| 1.51 | tokyo-1 starts to proxy |
| 2.45 | The second resend, the first that may change the route, reaches the leader |

A gateway chooses no proxy for up to 1 s while its log ends with a handoff. With a full backlog tokyo-1 appended none of its successor's entries, so it always waited the whole second.
The rule is older than the redesigns. They changed the timing, so that the retry fell into that second; how much of that shift is the periodic write's was not measured.

Now a known commit beyond the handoff entry ends the wait. Seconds from the election to the last answer:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 2.66 | 1.85 | 1.82 | 2.31 | 2.38 | not run |
| After | 1.21 | 1.10 | 1.02 | 2.31 | 2.38 | 1.03 |

In seed 4 the retry arrives before the handoff, and still takes two resend timeouts, 1.82 s. Sending it to the proxy at once was considered and not built: every change of route makes a second entry, which an overload cannot afford.
The test keeps its limit, and now also bounds the time from the handoff to the proxy, which does not depend on the retry's phase.

## Two set-ups relied on the phase of the heartbeats

**The deposed leader** must still hold its lease 28 ms after the fault. Its heartbeat was now due 10 ms after the fault. The replies carried the next term, and rightly ended the lease.
The test now drops those replies. That is stricter: they no longer end the lease during the 300 ms in which no read may be answered.

**The lease holder** must be offered a snapshot within 1 s, or the leader revokes its grant. The test waited for the neighbor's compaction.
But the catch-up began 33 ms after the load, before a heartbeat showed that the neighbor was ahead, so the leader became the source. A leader keeps its log for a slow follower. It sent entries, which the test drops, and the next request came after 0.9 s.
The test now also waits for the leader's compaction.

Both pass with seeds 1 to 8, with unchanged assertions. `intent-dropped-by-snapshot` is caught with seeds 1 to 3. No planted bug names the first test.

## A planted bug survived

`replaying-leader-follows-its-file` lets a new leader raise `w` to its file's minimum before it has applied the log. Its test restarted all replicas after the settings were committed, and passed with the bug.
The rule is not redundant. If the first leader dies before it commits the initial settings, its successor has them in its log, and only its file in force.
The new test scripts that. With the bug the successor appends `w=6`, with seeds 1 to 3.

## Seed 1150: `INCOMPLETE_FEED` after a recovery

Both survivors of four replicas had installed a snapshot at index 1070, which left the feed gap 1029 to 1070. The other two disks were isolated 0.1 s later, and then wiped, before any fetch.
That is the documented loss of a feed record with all disks that have it; the state was intact. The campaign accepted it for single lost disks, but not in its disaster phase.
It now accepts there only the indexes that a survivor has passed and that no survivor stores. That second reader noted that this also excuses an entry which another survivor has in its log, but not yet in its feed.

## `ExpiredGapTest` on a fast machine

Its replica must return after the peers' retention has passed the end of its feed. With idle cores the whole set-up took under 2 s, and both tests then failed. The probable cause is that the replica returned before the leader
had counted it as disconnected, so that its large retention kept the retention index at 1. The set-up now waits for the leader's index; the assertions are unchanged.

In that race a read from the start returns the old records, and then `log_compacted` at the gap, with the next index. 30b2e9ac started after the gap. A second reader (a model) found that the changed test no longer covered that case, and that backups then exit with 1.
It also needs no race: a replica that lags while it stays connected gives the stored indexes 1 to 6 and 198 to 262. So this part of OTHER-31 stays open, with an expected failure in `RetentionTest`.
Raising the index past every absent range was rejected: a range that was lost with its disks looks the same, and the larger replica would then delete records that its retention keeps.
