# CRASH-481: snapshots replaced bytes faster than they copied

## How it showed
An independent tester, a model, ran the writes of [CRASH-480](crash-480-spill-fills-the-volume.md) on volumes of 1 GiB. A lagging replica's snapshots each replaced 90 to 160 MB.
Its data files reached 788 MiB for 260 MiB of content. It stopped with a full disk, and again at its restart. A second run reached 675 MiB, and survived.

## Cause
A snapshot copied at most 64 MiB, or a 128th of the state, out of the files that are less than half in use. It could make any number of bytes unused, so the files were not bounded by twice the content.

## Fix
Each byte of a new part adds one byte to the copy budget. The same writes then had at most 534 MiB of data files, with the one being written. The cost is that a snapshot can copy as much more as it has changed.
A budget of the bytes that became unused was rejected: deleting half of a large state would make one snapshot copy the rest.

## Test
`SnapshotCompactionTest`.
