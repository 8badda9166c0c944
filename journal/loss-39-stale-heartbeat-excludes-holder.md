# LOSS-39: a stale heartbeat ended the wait for a holder

A model suspected it from the code, and a developer (a model) reproduced it in the simulator, with held messages and injected reports of a partial message. It has not run on real processes.
A follower acknowledges a sale, and uploads fill its queue before its next heartbeat. The leader dies, and the third holder is rolled back and reboots. Seven replicas elected a log without the sale, although the follower's bytes still arrived.

- **Cause:** the fix of [HANG-49](hang-49-slow-gateway-blocks-election.md). `TransferReporter` accepted a heartbeat of any age as proof that its sender has no longer log.
- **Fix:** that proof needs the sender's reply to a heartbeat of the last 3 s. Replies and heartbeats share a stream, so at the end of a restarted voter's wait of 4 s, the proof is from after its start.
- **Attempts:** no other.
- **Cost:** HANG-49 returns for a gateway whose replies are over 3 s late. The seven replicas cannot distinguish it from that holder.
  `SlowHolderTest.restartedVoterDoesNotWaitForAGatewayWhoseHeartbeatsAreQueued` is expected to fail.
- **Test:** `SlowHolderTest.saleSurvivesIfTheHoldersHeartbeatsAreQueuedBehindItsUploads`; planted bug `stale-heartbeat-excludes-holder`.
