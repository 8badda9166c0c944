# CRASH-480: a spill filled the volume

## How it showed
An independent tester, a model, filled volumes of 512 MiB to the disk budget with orders that have the longest texts, on heaps of 256 MiB. One batch of transactions then checked in an order of every page, twice.
In two runs a replica stopped with a full disk: its spill had 116 and 161 MiB, for a state of 128 MiB, beside 303 and 265 MiB of data files. A restart succeeded. Check-ins of consecutive orders used 344 MiB at most.

## Cause
Entries kept spilling while a snapshot was saved, so the file held that snapshot's parts and their successors. The volume's budget counts a spill only once it exists, and takes room only from the feed, which was at its minimum.

## Fix
Entries wait for a snapshot while the spilled parts exceed an eighth of the disk budget, about 3% of the smallest volume. That is the existing wait for too many changed events.
The same writes then used at most 466 MiB in five rounds, with a spill of 85 MiB.

| Option | Why not |
|---|---|
| Reserve the spill's room in the volume's budget | The feed has nothing left to give at the disk budget |
| Wait whenever anything has spilled | Writes would pause on large volumes, which have the room |

## What remains
No snapshot can be captured within an entry, so one entry's changes spill whatever their size: about 100 MiB for 256 KiB of such check-ins. That can still fill a small volume at its budget.
By reading, a query that loads a spilled event during a snapshot also makes it spill a second time.

## Tests
`SpillTest.entriesWaitForASnapshotWhileTheSpillExceedsItsShareOfTheVolume`. `oneEntrySpillsNoMoreThanItsShareOfTheVolume` is expected to fail.
