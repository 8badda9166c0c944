# CRASH-480: a spill filled the volume

## How it showed
An independent tester, a model, filled volumes of 512 MiB to the disk budget with orders that have the longest texts, on heaps of 256 MiB. One batch of transactions then checked in an order of every page, twice.
In two runs a replica stopped with a full disk: its spill had 116 and 161 MiB, for a state of 128 MiB, beside 303 and 265 MiB of data files. A restart succeeded. Check-ins of consecutive orders used 344 MiB at most.

## Cause
Entries kept spilling while a snapshot was saved, so the file held that snapshot's parts and their successors. The volume's budget counts a spill only once it exists, and takes room only from the feed, which was at its minimum.

## First fix
Entries wait for a snapshot while the spilled parts exceed an eighth of the disk budget, about 3% of the smallest volume. That is the existing wait for too many changed events.
The same writes then used at most 466 MiB in five rounds, with a spill of 85 MiB.

| Option | Why not |
|---|---|
| Reserve the spill's room in the volume's budget | The feed has nothing left to give at the disk budget |
| Wait whenever anything has spilled | Writes would pause on large volumes, which have the room |

## One entry's spill
No snapshot can be captured within an entry, so one entry's changes still spilled whatever their size: about 100 MiB for 256 KiB of such check-ins.
A state of S, a quarter of the volume, could then have 2 S of data files, a spill of S and a new data file of S.

| Option | Why not |
|---|---|
| The leader divides entries by what they can change | The resident events' changes, up to the resident limit, still spill at the next load. By arithmetic the peak stays at 3.6 S, and old logs keep their entries |
| Compress the spill | It would pass the former test, whose bitmaps are uniform. Buyers and references can be random |
| Spill only the difference from the stored part | That part can be damaged, or be deleted with its snapshot, before the difference is read |
| The snapshot adopts the spill's file | The least space, but the file needs the data files' format and an fsync, and could not reuse its blocks |
| **Make the sum include a spill of S** | Chosen |

These were weighed by reasoning. The first fix had rejected the last one because the feed has nothing left to give. That overlooked the data files, half of which can be unused.

- The feed leaves room for the spill, less the volume's reserve of 5%, which a spill may take.
- If even the smallest feed would not fit, each snapshot vacates its least used files until it does, down to 9/8 S.
- No part spills twice beside one overdue snapshot. Queries load nothing while it is saved, and no entry is queued behind a capture before the replica knows whether it is overdue.

The peak is then 9/8 S, a spill of S and the first fix's S/8, and S: 81% of the volume.

One replica with a heap of 256 MiB on a volume of 512 MiB, at the budget, ran nine batches of check-ins that changed 11 to 100% of the pages. The machine was overloaded, and the batches became entries of varying sizes, so the spills differ.

| | Largest spill, MiB | Data files between batches | Peak use |
|---|---|---|---|
| Before | 95 | Up to 188 | 475 |
| Before, with a full feed | 56 | Up to 175 | 430 |
| After, with a full feed | 59 | Up to 144 | 373 |

No replica stopped in these runs, so they show the margin and not the crash. The test shows that.

**Costs.** The feed's size limit falls from a stored state of about a tenth of the volume instead of an eighth. From about a fifth, snapshots copy more: up to eight bytes for each changed one.
Each capture lets the execution queue run empty once.

## A snapshot that a peer is fetching
A [reviewer](review-of-the-outage-fixes.md) noted that its files come on top of the 81%. The log's limit bounds how old such a snapshot can be, but always allows the previous one, whose files stayed until the next save had ended.
With the previous snapshot in transfer, the test of one entry's spill filled its volume during a save. Only storage was run, not real processes.

| Option | Why not |
|---|---|
| Keep it only if the sum has room for the worst spill | At the disk budget it never has, so every save would interrupt every transfer, although most saves write little |
| Reserve room for it | Each of eight peers can fetch another snapshot |
| **It is a pin, as a backup's files are** | Chosen. It stays until the volume is nearly full. The peer then gets a refusal, and resumes with the latest snapshot |

Pins had a related defect. Only the maintenance ended them, every 100 ms, and a save by the size of its predecessor. A spill or an unusually large save can use the reserve of 48 MiB sooner.
Now the spill, the save and an incoming snapshot check the free space as they write, and the estimate is gone.

**Cost.** With less than 5% free (48 MiB to 1 GiB), each save interrupts the transfers of earlier snapshots, also if another program has filled the volume. While a pin keeps obsolete files, those writers read the free space once for each 256 KiB or spilled part.

## Tests
`VolumeSharesTest.transferKeepsItsSnapshotUntilAWriteNeedsTheSpace`, `PagedInstallTest.snapshotOfATransferIsKeptOnlyIfTheVolumeHasRoom`,
`SpillTest.entriesWaitForASnapshotWhileTheSpillExceedsItsShareOfTheVolume`, `VolumeSharesTest.feedLeavesRoomForASpillOfAPagedState` and `PagedApplierTest`.

`SpillTest.entryThatChangesEveryOrderFitsTheVolumeOfTheBudget` fills its volume without the fix. It **replaces** the expected failure `oneEntrySpillsNoMoreThanItsShareOfTheVolume`, which this fix does not pass.
That test required a spill below an eighth of the budget, which is one possible mechanism and no promise. It had no volume, and compression would have passed it without ending the crash.
