# HANG-98: beside peers of e15b2a44, a gap with a result over 4 MiB stays

**Found by.** An independent tester of the storage fixes (a model), with `large_result_keeps_gap_beside_old_peers.py`.

**Symptom.** In a rolling upgrade, an upgraded replica lost one part of a batch with six results of 5 MB. It could neither fetch nor read the gap, and `restart_safe` stayed false. No data was lost.

**Cause.** A peer of e15b2a44 offers no extent for a part of its record. The fallback of HANG-66 reads the part, but the peer drops a reply above its frame limit.

**Status.** Open; no fix was written. The replica would have to request the peer's whole record. No message reports that record's bounds, so it would have to search for them, and then import a part of an extent that overlaps its own segments.
That was judged too large a change to the import for the end of the round. An upgraded peer serves the part (HANG-66).

**Test.** `Protocol2FeedFetchTest.gapIsFilledAlthoughPeersDropTheirReadReplies` is expected to fail. It imitates those peers by changing their messages.
