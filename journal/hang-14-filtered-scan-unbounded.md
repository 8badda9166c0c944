# HANG-14: filtered feeds make no progress

Found by an independent tester of the clients (a model).

## Symptom

60 filtered feeds on a log of 8,000 records of 64 KiB returned nothing in 120 s.

## Cause

A scan was bounded only by 100,000 records. The client abandoned it after 5 s and began again elsewhere, while the abandoned scan went on.

## Fix

A page also ends after a scan of 16 MiB or 1 s, with its advanced `next_index`. A stream sends that with its next barrier, and notices a cancellation then.

## Tests

`FeedBoundsTest.filteredPageEndsAfterABoundedScanWithItsProgress` failed on the old code.

On real processes, `filtered_feeds_make_no_progress.py` passes.

## Cost

A filtered reader gets more empty pages.
