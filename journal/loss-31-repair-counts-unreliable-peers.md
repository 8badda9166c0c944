# LOSS-31: the repair of a rollback counts a wiped holder

An independent tester of the rollback repair (a model) found it on real processes. It is a regression of the fix of [HANG-42](hang-42-rollback-mark-blocks-election.md).
A write of seoul-1's mark failed. After a sale, one holder died, one returned empty, and seoul-1 returned on a snapshot. It was flagged, voted 5 s later, and the seat was sold again.

## Cause

`RollbackRepair` had two conditions, and each was meant to cover the other's gap. The mark's position fails if the mark is outdated. The replies of seven peers fail if one of them has lost its data. Nothing covered both.
`ExternalMark` also stopped writing after its first error, so one error left the mark outdated until the next start.

## Fix

The peers' condition is now sufficient alone; [the protocol](../docs/protocol.md#repairing-a-rollback) has the argument. Writing it down showed three more gaps.

| Rule | Gap |
|---|---|
| Only reliable peers count | The find. An old copy and a second rollback lost the sale in the simulator too |
| A peer counts 2 s after the first reply of its start | A rolled-back peer is reliable until another's reply flags it. Shown in the simulator |
| The position comes from the same reply | A heartbeat can precede the peer's knowledge of the new boot id. By reasoning; no test |
| Protocol 3 must be enabled | Earlier acknowledgements name no boot ids, so an absent leader could count a lost one. By reasoning; no test |

The mark is now written again after an error. Rejected by reasoning:

- Invalidating the mark after an error. That write can fail too, it covers no run elsewhere, and an old mark still exposes older snapshots.
- Stopping after an error. The next start runs without a mark and leaves the same old one.
- Accepting the replies of all peers, reliable or not. With two wiped holders, the sale would be lost without an operator's confirmation.

## Cost

Cases that the fix of HANG-42 had ended wait again: a holder that is copied or flagged while another is dead, and three rolled-back volumes. See [HANG-55 and HANG-56](hang-55-hang-56-repair-needs-seven-reliable-peers.md).
No repair ends before the cluster version has risen, or within 2 s of the start.

## Tests

`VolumeRollbackTest.holderThatLostTheSaleDoesNotCompleteTheRepairUnderAnOutdatedMark` (four cases), `repliesOfAllPeersDoNotCompleteTheRepairIfTwoAreWiped` and `PersistentMarkTest.markIsWrittenAgainAfterAnError` failed before the fix.
Two cases of `ConnectedHolderTest.writesResumeAfterRollbackWithoutReboot` demanded the unsafe repair. They are now expected to fail, and a new test requires that their sale survives.
Planted bugs: `repair-counts-unreliable-peers`, `repair-counts-starting-peers`. Script: `rollback/wiped_peer_completes_repair.py`.

## Why the watermark is only a lower bound

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

The first condition does not depend on the watermark, which is only a lower bound of the lost state:

| The watermark is outdated by | What it can lack |
|---|---|
| A crash between the log's fsync and the watermark's | One write, which was not acknowledged |
| A run on another machine, or with another runtime directory | Everything from that run |

A start cannot distinguish these from a current watermark. So with fewer than `e` reliable peers, the replica waits for them, a rejoin or a recovery, even if it has every entry.
A peer that is rolled back, and that nothing has flagged after 2 s, counts as reliable. Beside an outdated watermark, it is one of the `b` rollbacks, and this replica one of the `f`.
