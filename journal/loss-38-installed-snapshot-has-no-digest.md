# LOSS-38: a peer that installed its snapshot cannot expose a forked log (open)

A developer (a model) reproduced this remainder of [WRONG-41](wrong-41-forked-log-passes-restart-check.md) in the simulator. It has not run on real processes.
Six replicas install a snapshot that ends with a sale. The leader is reverted with its memory, writes two other orders, and restarts while the other two holders are dead. Its own order is then applied at the sale's position.

- **Cause:** `RevertDetector` has a digest only of a cached entry, or of the last entry of the snapshot that its start loaded. A check without a digest passes.
- **Attempts:** none. A fix could send the last entry's digest with a snapshot, and store it.
- **Test:** `RevertedMachineTest.restartedLeaderSellsNoSeatTwiceIfItsPeersInstalledSnapshotsOfTheSale` is expected to fail, with `LOST_COMMITTED_ENTRY`.
