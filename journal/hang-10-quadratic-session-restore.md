# HANG-10: loading evicted sessions took quadratic time

Found by an independent tester of the data path (a model).

## How it showed

A snapshot with 270,000 evicted client ids took over 70 s to install.

## Cause

Every free slot was loaded under one placeholder id, so all shared a hash chain, which each removal traversed.

## Fix

Each placeholder has its own id.

## Cost

None.

## Tests

`SessionRestoreTest` loads a million free slots. It reached its timeout of 60 s before the fix; the table has no counter of its work.
In the two `session_restore_after_*.py` scripts, writes now resume after 5.3 and 4.2 s.
