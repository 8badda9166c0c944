# LOSS-20: a restore that reads nothing is accepted

Found by an independent tester of the clients (a model).

## Symptom

An embedded state machine restored with `while (input.available() > 0)`. After a clean restart its replica was ready, and answered with 71 to 93 of 300 keys.

## Cause

`SnapshotInput` inherited an `available()` that returns 0, and nothing tested that the state machine had read its snapshot.

## Fix

`available()` returns the remaining bytes. `CheckedFactory` fails a restore that leaves bytes unread, at a start, an install, an offline backup and the check of a backup file. That last stream used to continue into the feed and the digest; it now ends with the state.

Failing on every unread byte would stop correct programs, since a decoder such as gzip's may leave its trailer. So such a restore is accepted if the restored state writes a snapshot with the same checksum.

## Tests

`SnapshotRestoreTest`. On real processes, `unread_snapshot_is_accepted.py` passed, in one run.

## Cost

One more CRC32C over each restored state, which we did not measure. A state machine that skips the end of its snapshot, and does not write the same bytes again, no longer starts until it reads them.

## Snapshots that end in their own checksum

The comparison used CRC32C, which is equal for all byte strings that end in their own CRC32C: the mistake of LOSS-14 again. An independent tester of the clients (a model) got 99 of 300 keys that way. It now uses SHA-256, at the unmeasured cost of one digest over each restored state. `SnapshotRestoreTest.unreadContentIsDetectedAlthoughTheChecksumsAreEqual` failed without that, and `unread_checksummed_snapshot.py` passes.
