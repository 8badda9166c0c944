# HANG-48: a feed record of over 4 MiB cannot be read through a peer

Found by an independent tester of the clients (a model).

## Symptom

One embedded command of 2 MiB had a result of 2 MiB. On a replica with a replaced disk, `readCommands` threw `FeedUnavailableException` at that index for 56 s, until the background fetch reached it.

## Cause

A peer put whole records into one `FeedReadReply`, which the transport drops above 4 MiB. The smaller records before it in the same page were dropped too, and so was the reply from which `CommitGuard` compares a committed position.

## Fix

- A page ends before a record of over 3 MiB.
- If that record is the first, the peer sends a `FeedRecordHeader` with its entry, and the reader requests the result in chunks of 256 KiB. `CommitGuard` takes the position from the header.
- Each chunk restarts the read's timeout, and a read continues at its offset with another peer. The sender caches one result for each peer for 3 s, so that it reads the record from disk once.

## Tests

`LargeResultTest` drops oversized replies as the transport does, and catches the planted bug `large-feed-record-unchunked`, which restores the old behaviour. `CommitGuard`'s use of the header has no test.

With `tools/reproductions/clients/large_feed_record_is_not_served.py`, no read fails.

## Cost

Three new messages, which need protocol 3 at both ends. A large result takes one round trip for each chunk, and `readFeed` blocks for as long as chunks arrive.
