# CRASH-5: a damaged snapshot with a long log exhausted the heap

**Found by.** An independent tester of storage (a model).

**Symptom.** With 256 MiB of log and of heap, every start ended in `OutOfMemoryError`.

**Cause.** Without a snapshot the scan held every entry in memory, only to discard them.

**Fix.** The scan keeps no entries of a log that starts after the valid snapshot. After a damaged snapshot, it replays any other log only if that fits in a quarter of the heap.

**Attempts and alternatives.** The first version still loaded a log from index 1 whose manifest was deleted, for which an independent tester of the fix (a model) wrote a script. Without any snapshot, a log of over half the heap now counts as damage.

**Cost and limits.** A larger log is fetched from a peer again, or needs a larger heap.

**Tests.** `DamagedSnapshotHeapTest`, in a JVM with 32 MiB.

**Rerun.** `damaged_snapshot_exhausts_heap_at_start.py` passed twice, with 256 MiB of log in the first run (it can pass without a fix). The one run of `missing_snapshot_exhausts_heap_at_start.py` failed in its set-up, because the log no longer started at segment 1.
