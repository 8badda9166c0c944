# WRONG-2: a recovery committed a deposed leader's tail

Found by an independent tester of the operator's tools (a model).

## How it showed

Only a deposed leader and its neighbour survived. The recovery committed their uncommitted orders at the indexes of lost, acknowledged ones,
so a refund freed another seat and a feed consumer saw no loss.

## Cause

The winner committed its whole log, as if that were a prefix of the lost history.

## Fix

`RecoveryPlanner` keeps an uncommitted entry only if no later leader can have replaced it: either `f + 1` intact disks exclude a later term, or `f + 1` disks
hold it and at most two terms have begun since. The dry run names the boundary and the discarded entries.

## Attempts and what remains

- Executing the tail at new indexes was rejected by reasoning: its refunds and purchases name ids in the tail, and would replay to other results.
- The first version lacked the second rule. In a scenario, a failed fast election then made it discard a sale that all six survivors held.
- The second version counted every flagged disk whose log reached the last term. Four of 2,000 seeds failed, in which the deposed leader still led when the wiped disks started.
  The third version counted it only if it had started in that term.
- That version had [LOSS-22](loss-22-repeated-recovery.md) and [WRONG-25](wrong-25-recovery-trusts-old-disk.md), and contributed to [LOSS-23](loss-23-start-erases-commit-index.md).

Survivors that were themselves rolled back without evidence still count.

## Cost

With at most `f` surviving disks, a recovery discards the entries after the survivors' commit index, although some may have been acknowledged.
That is about a round trip of writes, or up to a second's if the survivors restarted too. With three replicas, this applies whenever two disks are lost.

## Tests

`RecoveryTailTest.deposedLeadersTailDoesNotTakeTheIndexesOfLostSales` failed before the fix. `recover_keeps_overwritten_tail.py` passes.
