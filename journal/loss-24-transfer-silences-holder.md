# LOSS-24: a log transfer makes its holder count as failed (partly fixed)

An independent tester of the rollback fixes (a model) found it on real processes. One holder of a sale was dead, one was rolled back, and the third had 2 Mbit/s. The sale was lost.

- **Cause:** the transfer to seven peers delayed the holder's heartbeat replies beyond 2 s.
- **Fix:** arriving entries and partial messages count as replies. Other voters fetch only while the blocked one is behind them, within a window that grows while the link has no queue.
- **Attempts:** counting every data message failed three campaign seeds, where a peer with a one-way link blocked elections.
- **Open:** an elected holder whose appends fill one deep queue is silent for seconds, like a dead one.
- **Cost:** the other voters fetch 1 s later, and need more round trips.
- **Tests:** `SlowHolderTest`, written with the fix, with the open case as an expected failure.

## Rerun

`rollback/tail_fetch_silences_holder.py` does not pass after the partial fix: the read got no answer in 100 s. That was not traced.
