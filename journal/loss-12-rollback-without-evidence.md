# LOSS-12: two holders are dead, and the third is rolled back without evidence

It was a documented limit, which an independent tester of storage (a model) showed on real processes: the seat read `free`, and was sold again.
The same tester showed it with a corrupt last batch, a zeroed end of the log, and a recent copy over the files, which are part of LOSS-4.

## Cause

All that a replica knew of its own progress was on the volume that was rolled back, and only the dead holders knew its last mark.

## Fix

`ExternalMark` writes the end of the log to a runtime directory after each fsync, before the write counts as durable. A log that ends before the mark is damaged.

| Decision | Reason |
|---|---|
| The mark is named after the inode and birth time of `identity` | A volume snapshot and a copy over the files keep them. A new cluster with the same ids and paths does not, which a name from the ids alone would confuse with a rollback |
| A repair writes a new `identity`, and leaves the old mark beyond its end | An operator whose cluster waits may try a second snapshot, which a lowered mark would pass |
| It is damage, not a copy | The loss is certain. Three such disks need `sunlog recover`, which reissues no id |
| `/dev/shm`, and `RuntimeDirectory` in the unit | `XDG_RUNTIME_DIR` ends with a login session, and the unit's `RemoveIPC` empties `/dev/shm` |

These were chosen by reasoning; no other version was built.

## What no fix can cover

If the machine reboots too, the mark is gone. Take two runs. In the first, seoul-1 loses power at time t, and Tokyo dies. In the second,
Tokyo and seoul-1 commit a sale after t, Tokyo dies, and seoul-1 reboots with its volume as it was at t. The seven running replicas have the same
disks and receive the same messages in both, so they act alike. The brief demands writes within 10 s in the first run, and those lose the sale in the second.
That is three failed replicas, where the brief promises two. `min_replication_quorum: 4` survives it, and so does a runtime directory on another disk.

The mark also does not cover a directory that is moved away, replaced by an empty one, and later moved back unchanged. The peers' marks of the rejoin expose that.

## Two later fixes

- **The last frames before a kill and a reboot.** Only `file-ids` then showed the log's end, up to a second late, so an inspection or an offline backup missed their loss.
  `SyncedTailFile` stores the end on the data volume after each fsync. `LocalDirectoryTest.inspectionReportsTheLossOfTheLastFrameWithoutTheMark` was expected to fail before; planted bug `synced-tail-not-recorded`.
  It costs one unsynced write of 24 bytes for each fsync, which was not measured. A copy of a running directory that is not atomic is more often reported as damaged.
  A power loss can drop that write. A second fsync before each acknowledgement would close this, and double the disk's share of the latency; it was not built.
  Four tests that roll back only a log segment now delete that file too, so that they still test the other evidence.
- **The mark was never synced.** On another disk, a power loss could leave an old one. It is now synced, which is free in memory. `PersistentMarkTest`; planted bug `external-mark-not-synced`.

## Cost

One write of 24 bytes to memory for each fsync, which was not measured. A cluster that used to lose the sale now waits for a holder.
Restoring volume snapshots of three or more replicas without a reboot needs `sunlog recover`, unless a leader survives or [a peer has the entries](hang-42-rollback-mark-blocks-election.md).

## Tests

`VolumeRollbackTest` and `ExternalMarkTest`. `VolumeRollbackTest.saleSurvivesIfTheMachineRebootsToo` is expected to fail.
The campaign rolls volumes back with and without a reboot. Planted bugs: `external-mark-not-updated`, `external-mark-lowered`.

The original scripts need an answer while both holders are dead, so their set-up cannot complete now. `tools/reproductions/rollback/rollback_without_reboot.py`
requires 40 s without a wrong answer, and the sale once a holder returns. Its four cases passed, in one run each. The unit has not run under systemd with the new lines.

[Witnesses](rollback-witnesses.md) later bounded this loss to about a second of writes.
