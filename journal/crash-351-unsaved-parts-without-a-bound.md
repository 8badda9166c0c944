# CRASH-351: the changed parts of evicted events have no bound

Found by three independent testers (models): of the record, of stress, and of storage at its limits.

## Symptom
One batch of 38 KB, with a `SetChannel` of 100 seats for each of 600 large events, ended every replica with `OutOfMemoryError`, and again at each restart. So did single blocked seats in events of 10,000,000 seats, and scattered check-ins. It also ended heaps of 5 GiB.

## Cause
1. An evicted event kept its changed parts until a snapshot. That was only requested, nothing waited for it, and none can be captured within an entry.
2. The request counted encoded lengths. A sparse bitmap has 8 times that on the heap.
3. Three tables kept parts alive that the state had dropped. Storage's table of the last snapshot's parts had 84 MB after one snapshot. A resident event's table of parts kept each replaced page. An event that was loaded from its unsaved parts kept those beside the parsed copy.

The testers found the first of those tables. The other two came from reading what else refers to a part.

## Fix
Parts are counted in heap bytes, and spill to a file above their share, also within an entry, an offline backup and an archive's restore. The two tables have weak keys, and a load drops the unsaved parts. heap-account.md has the design and its cost.

## Tests
`SpillTest`, `HeapAccountTest`, and `test_heap_fixtures.py` with a directory on which 0.1.0 ends at every start.
