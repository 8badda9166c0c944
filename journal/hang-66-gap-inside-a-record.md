# HANG-66: a gap inside a peer's feed record was never fetched

**Found by.** A model, by reading the code. A developer of the feed's storage (a model) showed it in a test, not on real processes.

**Symptom.** A gap stayed for as long as the retention. Reads of it went through a peer.

**Cause.** This release divides a record whose results exceed 8 MiB, and e15b2a44 does not. After a rolling upgrade, the loss of one part leaves a gap that starts or ends inside the record of a peer. That peer offered nothing.

**Fix.** The peer offers the whole records in the gap first. For a part of a record, it encodes one record for each index, and keeps those bytes until the last chunk. No message changed.

**Cost and limits.** The peer holds one such part in memory.

**Second fix.** An independent tester of the operator's tools (a model) showed the bug on real processes, with `split_record_is_never_refetched.py`. After the first fix, the gap still stayed while all peers ran e15b2a44. Now, if a peer of protocol 2 offers no extent, the replica reads the gap's first records and stores them. That costs one segment file for each page of 256 KiB. `Protocol2FeedFetchTest` failed before this fix.

**Test.** `FeedSliceTest`, with the planted bug `feed-slice-not-served`.
`BatchStorageTest.requestForAPartOfARecordDiscardsNothing` required the empty offer, which was the bug. It now requires the offered ranges.
