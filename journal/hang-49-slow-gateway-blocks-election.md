# HANG-49: restarted voters waited for a slow gateway's uploads

An independent tester of the core's fixes (a model) found it on real processes. One replica was down, and a gateway with a slow uplink sent its clients' writes to a proxy.
Two replicas that were cut from that gateway restarted, and the 7 connected ones elected no leader.

## Cause

It is a regression of the fix of [LOSS-24](loss-24-transfer-silences-holder.md). The proxy reported every late peer whose partial messages arrived, and restarted voters waited for that peer as a possible holder.
Those bytes were requests, not entries.

## Fix

`TransferReporter` omits a sender whose last heartbeat shows no longer log, unless it is the reporter's leader. The reporter's own log then covers the sender's.

The first fix also reported every sender with a term after that of the reporter's last entry. An independent tester of the leader's health rules (a model) showed that this holds for all peers after a failed ballot.
The test's second case failed for that reason, and `slow_gateway_blocks_election_after_failed_ballot.py` now passes.

## Cost

The fix caused [LOSS-39](loss-39-stale-heartbeat-excludes-holder.md), whose fix restores the wait for a gateway with replies that are over 3 s late. A slow gateway that does have a longer log is [HANG-35](hang-35-restarted-voter-waits-for-slow-holder.md).

## Tests

`SlowHolderTest.restartedVotersDoNotWaitForTheUploadsOfASlowGateway` failed before the fix; planted bug `uploads-reported-as-transfers`.
`liveness/slow_gateway_blocks_election.py` repeats the tester's steps. It took no write in its 25 s before the fix, and the first one after 4.6 s with it. Its control took 4.8 s.
