# WRONG-41: a reverted leader's forked log passes the check after a restart

A developer who reviewed changed tests (a model) found it in the simulator. It has not run on real processes.
`DiskMonitor` had been changed because a forked disk counted as verified for 14 ms in a test that drops all checks. There a leader's entries expose the fork.
Without a leader, the restarted replica has the longest log, wins the election, and applies its own order at the position of an acknowledged sale.

- **First cause:** the replica ignored the digests of a peer whose heartbeat it had not received, but answered the check, so the peer did not repeat it. A check precedes the heartbeat if the peer's link opens late.
- **Second cause:** a peer that had restarted from a snapshot at exactly the last shared position sent no digest, as its cache starts after the snapshot.
- **Fix:** the replica does not answer a check that contradicts its own entries. Storage returns the entry at the snapshot's position, and the peer keeps its digest.
- **Attempts:** the first two versions of the first test passed without the fix, as the peers elected a leader. The test now stops two of them. Keeping every restarted leader from campaigning below a peer's commit index was rejected by reasoning, as it affects each restart of all replicas.
- **Cost:** one SHA-256 of one entry at each start. No format or message changes.
- **Fixed later as [LOSS-38](loss-38-installed-snapshot-has-no-digest.md):** a peer that has installed a snapshot at that position has no such entry. The comparison then depended on another peer.
- **Tests:** `RevertedMachineTest.restartedLeaderThatIsCheckedBeforeAnyHeartbeatSellsNoSeatTwice` and `restartedLeaderSellsNoSeatTwiceIfItsPeersRestartFromSnapshotsOfTheSale`. Both failed with `LOST_COMMITTED_ENTRY` before the fix.
  The planted bugs are `contradicting-check-answered` and `snapshot-entry-not-compared`.
