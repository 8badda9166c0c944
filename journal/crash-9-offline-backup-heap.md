# CRASH-9: the offline backup ran out of heap

Found by an independent tester of the operator's tools (a model).

## How it showed

With the replica's memory and a nearly full inventory, `sunlog backup --config` ended in `OutOfMemoryError`.

## Cause

The launcher gave it 25% of the memory and `restore` 50%, where a replica gets up to 83%.

## Fix

`backup`, `restore` and `cluster up --restore` may use 83%.

## Cost

None: it is only a maximum.

## Tests

`BackupHeapTest`. `offline_backup_exhausts_heap.py` passes.
