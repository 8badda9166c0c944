# WRONG-10: on an idle log, a hold regains its time, or has less than reported

Found by independent testers of the box office and of the operator's tools (models).

## Symptom

A 30 s hold lasted 47 s after a failover to a follower that had restarted. A restore gave a hold 114 s where 74 were left. After an isolation, pauses and a failover, `GetHold` reported 22 s and the hold ended after 14.

## Cause

Only entries carried log time between replicas. A restarted replica, and a backup, continued from the last entry's time, however old. And the upper bound for `expires_in_s` dropped a peer after 2 s of silence, although that peer could still be elected with its own, later log time.

## Fix

- A replica that is 500 ms behind adopts the log time in the leader's heartbeat replies, if both have the same last entry. Without a leader it adopts any such peer's, unless it has had a leader's since its last entry.
- An online backup stores the present log time.
- A silent peer stays in the bound. Once a later entry commits, its sample is replaced by the bound from before that entry, which it may have received.

We rejected a periodic entry: it would fill the feed of an idle cluster, and make it fsync. Adopting the highest time of any peer is wrong too: a peer that lacks the last entry, or has a fast clock, would end holds early.

A restart of all replicas continues from the last entry's time. The sections below have the later fixes.

## Tests

`LogTimeTest` and `LocalLogTimeTest.backupHasThePresentLogTime`. The planted bugs are `log-time-not-adopted` and `log-time-bound-omits-silent-peer`.

On real processes, `expires_in_too_high.py`, `hold_outlasts_failover.py`, `hold_time_reset.py` and `restore_extends_holds.py` passed, in one run each.

## Cost

No message or format changes. While a peer is silent and the log idle, `expires_in_s` can be too low by the leader's pauses.

## Offline backups

A first fix saved the log time in the metadata at an orderly stop, which left the backup after a kill with its last entry's time. Saving the metadata periodically would make an idle replica fsync and grow its log.

An idle replica now overwrites a second record of `commit-position` every 250 ms, without an fsync, and the metadata no longer has the time. A backup's holds are thus less than a second too long after a stop or a kill. After a power loss the record is as old as the operating system's last write-back, and holds end later, never earlier.

`OfflineBackupStressTest.backupOfIdleLogHasTheLogTimeOfAKill` was the expected failure.

## The peer that was never reached

A replica that had no reply from a peer since its own start could not know that this peer was ahead. The leader has a bound for every peer: a sample, or the bound from before a committed entry. Its heartbeat replies now carry the bound for the peers that the requester does not reach. The requester keeps it until it reaches all peers, or a later entry commits. Followers do not pass it on, as each round trip would loosen it.

`LogTimeTest.remainingTimeCoversASuccessorThatTheGatewayHasNeverReached` was the expected failure. A peer that has never replied now also counts as silent. That alone passes this test, because an entry commits after the gateway's restart. Three attempts at a scenario that needs the leader's bound failed, so no test covers that bound alone. The planted bug `log-time-bound-omits-unreached-peer` removes both rules. Neither this fix nor the previous one was run on separate processes. It costs a few bytes in those replies, in protocol 3.
