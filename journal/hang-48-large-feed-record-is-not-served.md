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

## Again, with smaller records on slow links

An independent tester of the embedding and client fixes (a model) showed that a record of 3.0 MB timed out at 5 Mbit/s, while one of 3.3 MB arrived. Concurrent reads of 1 MB failed at 10 Mbit/s.
A reader sees no progress within one message, and its timeout ignored the replies that were queued before its own.

- Records of over 256 KiB are now sent in chunks. These include the entry, because a command of 2 MiB in the header had the same fault.
- The header has a checksum, so that a read that changes its source never joins two different encodings of an entry. `chunksThatDoNotMatchTheHeadersChecksumGiveNoRecord` covers it.
- A reply restarts the timeouts of the later requests to the same peer.
- A replica fetches one record in chunks at a time, for all reads of that index. A test confirmed that concurrent reads had alternated their indexes, and each change evicts the sender's one cached record.

Three new tests of `LargeResultTest` failed on the old code. `largeCommandArrivesInChunks` was not run on it. `unchunked_feed_record_times_out.py` passes, also with a command of 2 MB.

Cost: `FeedRecordHeader` has other fields, and a record of 1 MB takes five round trips instead of one. A large record waits for those before it.
By reading, below 2 Mbit/s a page or chunk outlasts the 1 s after which it is requested again, and reads can still time out.
