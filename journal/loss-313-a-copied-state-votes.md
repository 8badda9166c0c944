# LOSS-313: a copied state voted for its source

**Found by** reasoning, in [an independent test of old data](independent-test-data.md) (a model). It was then reproduced in the simulator.

**Symptom.** Four replicas of an earlier release have one state and four another. The ninth is empty or lags, and installs a snapshot of either side. The other four are then fenced, and their sales stay only in their directories.

**Cause.** [`StateComparison`](comparing-anonymous-logs.md) counted every digest as an independent vote.

## Fix

- The metadata records that the state came from a peer: the disk entered an epoch of anonymous origin without data, or installed a snapshot before its state was confirmed. That is durable before the install.
- Such a replica reports an abstention instead of its digest. A digest needs a majority of the replicas that do not abstain.
- A peer that has applied the check has confirmed its digest, and decides alone. Its feed's last index shows that. Without this rule, wiping the replicas of a majority would let the outvoted state be confirmed too.
- A confirmation ends the abstention. If all replicas abstain, the first one votes.

## Options

All but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| A copy sends no digest | With five lagging replicas of nine, no majority would ever exist |
| Refuse unconfirmed snapshots | The check must commit first, which can need the lagging replica |
| Any replica that lacked an old entry abstains | After a stop under load that is six of nine. The longest log would decide alone, even a diverged one |
| The record stays until a snapshot has the confirmed digest | An idle cluster takes none. After each replica had been replaced once, a restart would find only abstentions |
| **Abstain until the confirmation** | Chosen |

**Formats.** The record is an optional last byte of the metadata, which 0.1.0 ignores. The abstention is the digest 1.

**Cost.** An upgrade from cffc894 or e15b2a44 waits for an absent replica if the originals that run are no majority of all originals: of three, with one down and one that needs a snapshot; of nine, with two down and five that need one.

**What remains.** A replica that lags from before the fork, and receives the forked entry from its leader's log, still votes. That needs the fork to be in the part of the log that is not yet compacted.
Comparing all stored entries in `LogComparison`, instead of the last shared one, would end it, and needs a new message. A copy that the earlier release itself made leaves no trace.

**Tests.** In `LogComparisonTest`: `copyOfAnUnconfirmedSnapshotFencesNoReplica` and `confirmedStateFencesADivergedReplicaWithoutAMajority` failed before; `majorityOfTheOriginalStatesSuffices` guards the availability; `copyOfAnUnconfirmedLogConfirmsNoState` is expected to fail.
