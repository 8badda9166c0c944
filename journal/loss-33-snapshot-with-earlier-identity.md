# LOSS-33: a snapshot with an earlier `identity` passes the mark

A model suspected it from the code, and a developer (a model) reproduced it in the simulator.
seoul-1 stops, gets a snapshot, is wiped, and rejoins while only Tokyo hears it. After a sale on these three, Tokyo dies, and the volume returns to the snapshot without a reboot. The sale was lost.

## Cause

Each `identity` file has its own mark. The snapshot passes the mark of its own file, or that mark ended with an earlier reboot. No start read the mark of the later file.

The upgrade from e15b2a44 keeps `identity`, so it is no such case. A repair and the upgrade from format 1 replace the file.

## Fix

`LatestMarkFile` names the mark that the replica last used for its data path. An undamaged directory with metadata and another mark counts as a copy, so it needs a leader or all peers.
The name changes only once the durable metadata records the copy. A new or restored directory has no metadata, and is not affected.

Counting it as damage was rejected by reasoning: an operator who moves all original directories back after a trial would need `sunlog recover`.
The path is part of the file's name, because two clusters on one machine can have equal ids. A snapshot therefore first passed under another path.
A second file is now named after the listen address (planted bug `earlier-identity-passes-under-other-path`).
Two clusters with equal ids that alternate on the same ports now count as copies.

## Another path and address

The snapshot still passes if both change. That stays open: `VolumeRollbackTest.saleSurvivesASnapshotFromBeforeAWipeUnderAnotherPathAndAddress` is expected to fail.

One attempt (4c003c5b) kept the position of the replica's last rejoin in the runtime directory, under a name of its ids, the formation id and the generation. A directory with an earlier rejoin counted as a copy.
It did not cover a cluster without a formation id. It caused [LOSS-51](loss-51-rejoin-in-clone-makes-original-a-copy.md), and was undone.
Storing the mark's name there was rejected by reasoning: after a trial on a copy of the cluster, every original directory on those machines would count as a copy.

An independent tester of the storage fixes (a model) showed that no wipe is needed, with or without that attempt. A replica moves to a copy under another path and address, its peers vouch for it, and it acknowledges a sale.
All three holders crash before the other six learn its next mark, and it restarts with its old configuration. The seat is sold twice. The script is `original_of_moved_copy_loses_sale.py`, and `saleSurvivesAReturnFromACopyUnderAnotherPathAndAddress` is expected to fail.

## Cost

Each start writes up to two more files of about 4 KiB. A directory that is moved back after another ran in its path counts as a copy.
So does one that e15b2a44 has created there since this version last ran.

## Tests

`VolumeRollbackTest.saleSurvivesASnapshotFromBeforeAWipe` and `saleSurvivesASnapshotFromBeforeARebootAndAWipe` failed before the fix.
`PersistentMarkTest.replacedDirectoryIsACopyUntilItsMetadataRecordsThat` covers a restart. Planted bug: `earlier-identity-passes`.
The script `earlier_directory_passes_under_other_address.py` shows the open case.
