# HANG-35: a restarted voter waits for a slow holder (partly fixed)

An independent tester of the rollback fixes (a model) found it on real processes. Seven replicas took no write for 60 s.

- **Cause:** since the fix of LOSS-3, the voter waited for every entry of a replying peer.
- **Fix:** a reply omits the entries that its sender has written as a leader and not committed. In return, a leader counts no acknowledgement of a peer's earlier start.
- **Rejected by reasoning:** a timeout brings LOSS-3 back. A matching external mark proves nothing: a revert with memory restores it, and a run of e15b2a44 or on another machine does not advance it.
- **Open:** a slow follower or restarted leader cannot know what was committed, so the wait for it remains.
- **Cost:** a restarted follower counts only after one heartbeat's round trip.
- **Tests:** `SlowHolderTest`, with the open case as an expected failure, and `LeaderReplacementTest.restartedVoterDoesNotWaitTenSecondsForADistantHolder`, which failed before.

## Rerun

`rollback/slow_holder_blocks_election.py` passed once, with an outage of 2.8 s, and of 4.3 s with `--shared-queue`.
