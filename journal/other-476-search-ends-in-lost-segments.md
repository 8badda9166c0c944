# OTHER-476: `--to-time` failed for every time after an emptied target

Found by an independent tester (a model), on real processes.

## How it showed

A target was emptied after 55 segments, and the writer added a new base. `--list` and `--to-index` worked, but `--to-time` and `sunlog log --backup --from` failed with "feed/000000000001 is missing" for moments after that base.

## Cause

The binary search took 16 unreadable segments in a row for later ones. It therefore ended in the gap for as long as that covered the archive's middle.

## Fix

After 16 probes it lists the segments that exist. It does not list first, because a month has 2,600 pages of keys.

## Tests

`LostObjectsTest.searchesPassTheSegmentsOfAnEmptiedStore`.
