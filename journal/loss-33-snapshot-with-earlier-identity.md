# LOSS-33: a snapshot with an earlier `identity` passes the mark

A model suspected it from the code, and a developer (a model) reproduced it in the simulator.
seoul-1 stops, gets a snapshot, is wiped, and rejoins while only Tokyo hears it. After a sale on these three, Tokyo dies, and the volume returns to the snapshot without a reboot. The sale was lost.

## Cause

Each `identity` file has its own mark. The snapshot passes the mark of its own file, or that mark ended with an earlier reboot. No start read the mark of the later file.

## Tests

`VolumeRollbackTest.saleSurvivesASnapshotFromBeforeAWipe` is expected to fail.
