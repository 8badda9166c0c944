# HANG-88: a mark that a power loss had torn made an intact directory a copy

**Found by.** A model, by reading the fix of HANG-79 (0bc57dcb). A developer (a model) reproduced it on a simulated disk.

**Symptom.** With the runtime directory on a disk, a power loss kept only some sectors of the mark's last write. The next start counted as a copy, so it needed a leader or all its peers.

**Cause.** One checksum covers the end of the log and the metadata. With nine replicas, that record can exceed a sector of 512 bytes, and it is overwritten in place.

**Fix.** The same write stores a second record without the metadata, within one sector. A start uses it if the first is invalid. Its old and its new content both cover every acknowledged write, because the acknowledgement follows the mark's fsync.

**Attempts and alternatives.** One attempt. Ignoring an invalid mark was rejected by reasoning: it would hide a rollback.

**Cost and limits.** Each write of the mark has 4,080 bytes, still in one page. After a tear together with a rollback, the replica lacks the mark's metadata, so it must rejoin. A device that tears a single sector can still corrupt both records, and the start then counts as a copy.

**Tests.** Two of the three cases of `MarkFailureTest.tornMarkExposesARollbackAndIsNoEvidenceOtherwise` failed before the fix; in the third, the sector of the second record is outdated. The corrupt mark in `MarkPreservationTest` now has a flipped bit in both records, and a new case has the former single one. No run on real processes was made.
