# WRONG-15: a leader counts an acknowledgement that a rollback has lost

An independent tester of storage (a model) suspected it, and the tester of the leads (a model) showed it on real processes.

At `w` = 4, virginia-1 acknowledged a sale and restarted on a volume snapshot, cut from the leader. Its peers verified it before they had the sale.
The leader then committed with three copies, and a quorum read found the seat free.

## Cause

The leader forgot an acknowledgement only when it heard the new boot id itself.

## Fix

Each acknowledgement names the boot ids that its sender knows. At `w` = 4, one of the other three counted replicas has verified the restarted disk.
Either it had the entry then, which sets the required position, or its later acknowledgement names the new start.

Boot ids have no order, and a follower that is cut from a peer reports an old one, or none after its own restart. Dropping the disputed
follower, as the tester suggested, would let it veto healthy ones. So `BootIdConflicts` only keeps the two from counting together,
until the disputed one answers a later heartbeat.

## Cost

72 bytes more in each acknowledgement, once protocol 3 is enabled. The effect on throughput was not measured. The models in `models/` do not have the rule.

## Tests

`LostAcknowledgementTest`, whose two cases of the bug failed before the fix. The planted bug is `lost-acknowledgement-counted`.
The original script passed in one run without a runtime directory, so that only this rule applied. Its timing is narrow, and it has also passed without a fix.
