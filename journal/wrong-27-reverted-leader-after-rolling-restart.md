# WRONG-27: a reverted leader is not refused after a rolling restart

An independent tester of the rollback fixes (a model) found it on real processes. The leader acknowledged 12 orders, one for a sold seat, and its feed stayed diverged.

- **Cause:** the peers kept all evidence in memory, and the leader counted their acknowledgements of its successor's entries as its own.
- **Fix:** a leader that has not handed off stops as reverted at a heartbeat with a later entry or commit of its term (`OwnEntries`), and at a second leader's append. After a restart it compares its own entries also with a leader of the same term.
- **Attempts:** a check of `matchedIndex` was rejected by reasoning, as a longer forked log passes it.
- **Cost:** a former leader that has reconnected can get its uncommitted entries again.
- **Test:** `RevertedMachineTest.leaderIsRefusedAfterHandoffAndRollingRestart`, written with the fix.

## Rerun

`clocks/reverted_leader_after_rolling_restart.py` passed once.

## The predecessor's fork stopped the successor

With other timing, the test's case of 60 orders failed: the reverted leader's heartbeat arrived first, with a longer log of the same term, and its intact successor stopped as reverted.
Checking the sender's mark first did not help, because the fork had raised that mark. A heartbeat is now no evidence if its sender claims to lead the term, but has not committed this leader's first entry. The planted bug is `predecessors-fork-stops-leader`.

By reasoning, a predecessor that has stepped down with such a fork can still stop its successor, which then restarts and rejoins. It looks like a follower that holds lost entries, so ignoring it could lose a write. That case has no test.
