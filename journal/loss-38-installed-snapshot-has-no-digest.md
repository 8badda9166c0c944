# LOSS-38: a peer that installed its snapshot could not expose a forked log (partly fixed)

A developer (a model) reproduced this remainder of [WRONG-41](wrong-41-forked-log-passes-restart-check.md) in the simulator. It has not run on real processes.
Six replicas install a snapshot that ends with a sale. The leader is reverted with its memory, writes two other orders, and restarts while the other two holders are dead. Its own order was then applied at the sale's position.

- **Cause:** `RevertDetector` had a digest only of a cached entry, or of the last entry of the snapshot that its start loaded. A check without a digest passes. A last entry that exceeds the cache had the same effect.
- **Fix:** under protocol 3, a snapshot's offer carries the digest of its last entry. The receiver stores it in its metadata before the install, and includes it in its own offers. The log also retains its last evicted entry.
  Earlier entries need no digest: a peer with later ones refuses its vote, and a catch-up compares the bytes.
- **Attempts:** withholding the vote was rejected by reasoning. An intact former leader with the longest log would need a snapshot transfer before any election.
  The first version crashed a recovery's leader, whose snapshot is at an index after its log. It had landed for some minutes when 57 of 500 campaign seeds showed that.
- **Cost:** one message tag, up to 49 bytes of metadata that e15b2a44 ignores, one fsync before an install, one SHA-256 for each snapshot, and one entry in memory.
- **Open:** a snapshot that was transferred under protocol 2 has no digest.
  `restartedLeaderSellsNoSeatTwiceIfItsPeersInstalledSnapshotsUnderProtocol2` is expected to fail: one replica reports protocol 2, the six peers restart too, and the forked entry is applied.
  The test's first version did not restart them, and lost nothing: a peer won the election, and the former leader installed a snapshot.
- **Tests:** `RevertedMachineTest.restartedLeaderSellsNoSeatTwiceIfItsPeersInstalledSnapshotsOfTheSale` and `restartedLeaderSellsNoSeatTwiceIfItsPeersEvictedTheSale`.
  The planted bugs are `snapshot-offer-without-digest`, `snapshot-digest-not-stored` and `evicted-entry-not-compared`.

## Attempts for protocol 2

Both ran in the simulator, and neither is in the product.

- A voter without a digest of its last entry refused every longer log of that term. The forked entry was still applied.
- The offer carried the digest to any peer that reports protocol 3, before the cluster version had risen. The test passed, but only because its replicas all run the new code.
  e15b2a44 neither sends nor stores a digest, so each transfer from or to it would stay open. It would also send a new message while a rollback to e15b2a44 is allowed.
