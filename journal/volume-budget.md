# One sum for the volume

## The problem
The shares of a volume were set separately: 50% for the feed, 56% with its slack, 25% for the inventory, whose files take up to twice that, and up to four times the snapshot's size for the log.
On volumes of 512 MiB, refunds at the budget stopped two of three replicas, and a replica that needed a snapshot filled its volume at each start ([CRASH-352](crash-352-shares-exceed-the-volume.md)).

## The sum
`VolumeBudget` divides 90% of the volume. The rest is the reserve of 5%, and the 5% that ext4 withholds.

| Order | Use | Size |
|---|---|---|
| 1 | The kept snapshots, pinned files and spilled parts | As they are |
| 2 | The next snapshot, saved or installed | The whole content of the latest or the incoming one, with its sessions |
| 3 | The log | As it is, and 48 MiB until the next snapshot |
| 4 | The feed with its slack | The rest, at most `log_retention`, and at least 5% |

A lower limit acts as a lower `log_retention` does: it moves the replica's expiry index, and the cluster deletes only what has expired on all.
The log of a slow follower or a transfer gets the room that the feed does not use. It displaces the feed only up to the snapshot's size, beyond which a transfer is cheaper anyway.

## Options
| Option | Why not |
|---|---|
| A lower default share of the feed | The worst case is three times the budget, 75%, so the share would be under 10% for everyone. Stored bytes are usually 0.43 of the modelled ones |
| Shrink the feed when free space is low | Another program's files would delete the history. A save can also write a quarter of the volume before the first deletion |
| Twice the content for the snapshots | An install needs the old files, up to twice their content, and the new snapshot |
| Measure all snapshot files | Between a save and the deletion of its predecessor's files they count three times, and the feed's loss is permanent. So the sum takes them after each deletion |
| A lower disk budget | It would reject sales that are valid today |

## The cost
With files that are 75% in use and a quarter of the snapshot as log, the feed keeps its 50% until the stored state is about 13% of the volume. A usual inventory at its budget stores 11%.
With the longest buyers and references, the feed falls to between 5 and 20%. Replicas that share a volume each count all of it, as the disk budget does.
