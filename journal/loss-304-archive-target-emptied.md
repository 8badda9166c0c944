# LOSS-304: an emptied archive reported health

Found by an independent tester of the public interfaces (a model).

## How it showed

The target was emptied, or unmounted for 7 s. The age stayed below 2 s, and no later write could be restored until the next base.

## Cause

The writer read `head` before each segment, but ignored that it was missing or old, and then overwrote it. The age measured what was sent.

## Fix

If `head` is not the writer's last header, it continues from what the store has: after an earlier segment, whose successors it fetches again, or with a new base in an empty store. `Scrubber` notices other missing or corrupt objects. The age is that of the whole archive while the last index cannot be restored, and `sunlog_archive_damaged` has an alert. See [the design](archive-trusts-nothing.md).

## Cost

One more read for each segment, and a check every 10 s or more, which reads about 2 MiB.

## Tests

`LostObjectsTest` and `ArchiveSimulationTest`. `archive_emptied_target.py` passes, also with `--remount`.
