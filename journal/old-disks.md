# Old disks

## The problem

A review of cffc894 showed that one rolled-back disk could lose acknowledged writes. The simulator had excused 14 of
100,000 runs as a "triple fault" that could not be told from a crash. Most could be: in three, every replica ran and vouched.

On nine processes: copy seoul-1, isolate Tokyo and Seoul, sell 5 seats, kill Tokyo, roll back seoul-1, heal, restart seoul-1, and
restart Tokyo at least 12 s later.

| | Reads while Tokyo is down | After Tokyo's restart |
|---|---|---|
| cffc894 | `free` | tokyo-2 exits with `truncation from 6 passes commit index 7` |
| Now, directory moved back | `unknown` | All 5 `sold`, at three gateways |
| Now, `cp -a` over the existing files | `unknown` | The same |

With `k` holders, `f` unreachable replicas and `b` rollbacks without evidence, safety and progress together need `k > f + b`.
So one case must remain at `w = 3`. A default of 4 would raise a Tokyo leader's commit round trip from 32 to 148 ms, so it is a setting.

## Each rule by itself

Each was removed alone, as a planted bug.

| Without | Its scenario shows |
|---|---|
| Demotion by a later mark | A voter that a peer has proven old |
| The required position, for votes | A lost sale, while its holder answers heartbeats |
| The required position, for probes; storing it; a late first reply | A stale quorum read, each |
| Seven peers for 4 s | A promotion that no holder took part in |
| The fourth witness | A lost sale, 30 s after it was acknowledged |
| Detecting a copy; storing that; its unlimited wait; not counting it for others | A lost sale, each |
| Refusing a decreased mark | A stale read at a reverted leader |
| Comparing committed entries | The holder appends the new leader's entries after its own, different one. cffc894 did not compare terms at or below its commit index |

## Options

**Seven peers for a copy** was the plan. By reasoning, it is not enough: the eighth can be the leader, which holds the copy's lost
acknowledgement and commits with it after the seven have vouched. Seven peers can elect a leader without the copy, so requiring all peers or
a rejoin costs almost no availability.

**Answering no probe** below the required position was the prototype's rule. A neighbour asks its nearest voter, so each of its rounds would be late
during the catch-up after an ordinary restart. Reporting the required position with the largest read quorum is as safe. The latency was not measured.

**A copy over existing files** keeps inodes and birth times. The change time would expose it, but also every `chown`, which Kubernetes
can apply at each mount: a cluster would then need all nine replicas after every restart. So `file-ids` is replaced every second instead, at
two fsyncs on the maintenance thread. ext4 reuses inodes, which is why the birth time is needed.

**A reverted process cannot just become a learner.** Handoffs, grants and the leader's matched index name its boot id, so it stops.
It is exposed only by its first heartbeat. Closing those 100 ms for a leader would need a checksum chain in every append and probe; that was not built.

**Comparing appends alone** misses a holder that returns after a compaction, because a snapshot replaces its log unseen. Hence the stored term starts.

## Campaigns

| Seeds | Failed | Excused |
|---|---|---|
| cffc894, 12,000 with frequent rollbacks (the review's run) | 0 | 32, by the wide rule |
| `--profile rollbacks`, 20,000 from 100,001 | 0 | 1 |

The excused run has 3 replicas. One was rolled back at block level at 15.0 s, the only other holder was unreachable from 18.4 s, and the vote came at 19.0 s.

That campaign preceded the simulator's confirmed recoveries. With them, at dfa671c, 20,000 rollback seeds from 400,001 and 10,000 standard seeds from 300,001
had no excused run, and 47 failures: 41 stalls in the recovery phase (3 traced, each to an interrupted recovery), 4 terms that a recovery reused, 1 overstated hold lifetime, and 1 start that
failed on a log shorter than its saved commit index. Such a log is now flagged.

## The cost

All nine were killed and seven restarted, three times, at a load average of 70 on 32 cores. A write succeeded 4.6, 4.7 and 2.6 s after the seven
answered `/livez`. Starting the command and the JVMs took another 6.4 to 7.0 s under that load. The review simulated 4.9 s against 2.3 s before.

## A draining holder
One excused rollback seed in 15,000 lost an entry whose holder was connected but draining. It never campaigned, so the rolled-back
voter's wait ended and a shorter log won. A draining replica now campaigns after 2 s without a leader if no electable peer has its log.
Extending the voter's wait instead would have stopped writes for as long as the drain lasted.
