# CRASH-20: an unread gzip trailer refused the start

Found by an independent tester of the clients (a model), by reading LOSS-20's fix.

## Symptom

A correct state machine that compresses its snapshot could not start if its restored state serializes in another order, as a hash map's can. The message was "restoreSnapshot left the last 1 bytes of the snapshot unread".

## Cause

`GZIPInputStream` reads 512 bytes at a time, and reads the trailer only when its caller reads past the content. If a buffer ends inside the trailer, the rest stays unread. `CheckedFactory` excused that only if the restored state wrote the same bytes again.

## Fix

No read of 512 bytes or more ends within the last 64, unless it includes them all. A buffering decoder then takes its trailer with the last of its content. A caller that reads exact lengths loops as before, and leaves the same bytes unread, so the check is as strict.

Rejected by reasoning: excusing any short remainder would hide a forgotten last field, and the length of a second snapshot proves nothing under compression.

## Test

`SnapshotRestoreTest.gzipTrailerIsReadAlthoughTheRestoredStateWritesOtherBytes` restores 580 lengths, and failed without the fix. It has no script.

## Cost

A state machine that ignores the result of `read`, against the contract of `InputStream`, can get a short read near the end, as it could at each block boundary before. A decoder with a smaller buffer or a longer trailer still depends on writing the same bytes.
