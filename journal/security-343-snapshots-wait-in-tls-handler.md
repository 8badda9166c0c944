# SECURITY-343: stalled HTTPS watchers exhausted direct memory

Found by an independent stress tester (a model).

## Symptom
155 watchers of an event of 1,900,000 seats read nothing. The replica logged `OutOfMemoryError` for direct buffers, and sales paused for 5 to 8 s.

## Cause
Each watcher got a copy of the snapshot in one direct buffer. The connection's account charges what reaches the socket, but the TLS handler, which comes before it, held the rest as plaintext.

## Fix
`EventStream` charges a chunk of over 16 KiB until its last byte is written, and copies it in slices of 64 KiB from the shared message. The charge is needed although the message is shared: a stalled watcher keeps it after the topic has dropped it.
Smaller chunks, which are the hot path, are written as before.

## Tests
`SeatLoadTest.snapshotOfAStalledHttpsWatcherIsCharged`. With the tester's script, 900 watchers caused no error.
