# Failures of the first complete run of the reproductions

A developer (a model) examined them. The run shared its cores with builds, and kept no replica logs. One failure was a product bug, [HANG-80](hang-80-proxy-timeout-is-not-recorded.md).

## Unequal CPU shares

`cluster up` calls `setsid` for each replica, so Linux's autogroup scheduling gives each its own share. The replicas that a script restarted, and its command lines, had one share together with the caller's builds.
Beside two clusters, a busy JVM in that group got 13% of a core. The harnesses of these cases now call `setsid` too.

| Case | Failure | Finding |
|---|---|---|
| `check_rolling_upgrade.py` | Two commands timed out at a replica of e15b2a44 | Probably this starvation: the next, successful commands took 50 and 30 s, and 3 s in another run, which passed |
| `restart_cancels_rollback_repair.py` | Six replicas did not start in 60 s | Probably the same. Another run showed HANG-55, as expected |
| `wiped_peer_completes_repair.py` | No answer for 40 s after the holder's start | Probably the same. In another run, the start took 10 s and the election 5 s. In 16 simulated runs, with stalls of up to 700 ms, writes resumed within 4.3 s |
| `rollback_with_slow_holder.py` | No answer for 40 s | Probably the same. Another run passed. Simulated runs took 4.6 s without stalls, and up to 17 s with them, as in HANG-26 |
| `lost_acknowledgement_is_counted.py` | No start within 4 s | The leader steps down after that, so the case needs a fast start. On busy cores, it also failed with `setsid` |

The rollback scripts now print each replica's state and last log lines after a failure. They report a missing answer of started replicas as a bug, not as a failed set-up.

## Other faults of the scripts

| Case | Fault | Change |
|---|---|---|
| `rollback_with_learner_holder.py` | Its first sale got no answer. In the same set-up of another script, a stalled leader handed off, which this one did not check | The leader is checked after the isolation |
| `restored_cluster_restart_needs_recovery.py` | It required a sale with six voters, which the fix of HANG-5 prevents. The first guess, a race with the transfer, was wrong: a lower cap failed too | It restarts after the sale or 20 s of attempts, still before the slow replicas have the snapshot |
| `upgrade_with_truncated_feed.py` | It took `RELEASED_CHECKOUT` as cffc894, so a complete run gave it e15b2a44 | `CFFC894_CHECKOUT` names that build, and `RELEASED_CHECKOUT` replaces `OLD_CHECKOUT` |

The replaced script of the restore passes, and shows the bug on e15b2a44 in one of two runs. In the other, on overloaded cores, that build acknowledged no sale.
