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

An offline backup still has its last entry's time, as does a restart of all replicas. One case of the bound remains, with an expected-to-fail test: a replica that has had no reply from an isolated peer since its own start cannot know that this peer is ahead.

## Tests

`LogTimeTest` and `LocalLogTimeTest.backupHasThePresentLogTime`. The planted bugs are `log-time-not-adopted` and `log-time-bound-omits-silent-peer`.

On real processes, `expires_in_too_high.py`, `hold_outlasts_failover.py`, `hold_time_reset.py` and `restore_extends_holds.py` passed, in one run each.

## Cost

No message or format changes. While a peer is silent and the log idle, `expires_in_s` can be too low by the leader's pauses.

## Offline backups

An orderly stop now saves the log time in the metadata, with the last entry's position, and an offline backup uses it. That adds 32 bytes, which e15b2a44 ignores. `OfflineBackupStressTest.backupOfIdleLogHasTheLogTimeOfTheStop` failed without it.

After a kill the backup still has its last entry's time, so its holds end late, never early (`backupOfIdleLogHasTheLogTimeOfAKill`). A fix needs a periodic write on every idle replica, and was not tried.

## The peer that was never reached

This case has a possible fix, which was designed but not tried. The leader always has a bound for every peer, if it gives an unsampled one the bound from before its first entry. A heartbeat reply could carry that bound to a requester that lacks a peer, and a follower could pass it on. It needs a new field in protocol 3.
