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

## Why the rest stays open

Take two runs. In the first, tokyo-1 sends 4 MB only to tokyo-2, and tokyo-1 and seoul-1 lose power. In the second, seoul-1 acknowledges that tail too, so that it commits,
and then reboots on an earlier volume; tokyo-1 loses power before it announces the commit. The eight running replicas have the same disks and get the same messages in both runs.

Any election needs the vote of seoul-1 or of tokyo-2. In the second run, no log without the tail may win, and the tail takes 16 s to leave tokyo-2.
So no rule resumes writes within 10 s in the first run and keeps the sale in the second. Safety wins: a delay ends, and a lost sale does not.

A mark outside the volume could tell the runs apart only if the machine kept running, and only as far as it can be trusted (above). The open test's machine reboots.
The wait is that of one copy of the tail, and it ends 2 s after an operator stops the slow replica.

## A long round trip (reported as HANG-85)

Seed 50006653 of a developer's campaign at ec9c69fd is the open case with latency in place of bandwidth. Of five replicas, only the leader and one follower have the entries after 593, and their links are delayed by 4.2 s in each direction.
One of the other three has restarted, and withholds its vote. Its first request for the tail arrives at 32.3 s, so no response can arrive before the check's deadline at 35.8 s.

`SlowHolderTest.restartedVoterDoesNotWaitForAFollowerWithALongRoundTrip` is expected to fail, and `runningVotersDoNotWaitForAFollowerWithALongRoundTrip` is its control without the restart.
With 6 s in each direction the test passed, because a request was already in flight, so it delays only the holder's messages, by 12 s.
An earlier request would shorten this seed's wait, but not that test's. It was not tried.
