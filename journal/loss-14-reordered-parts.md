# LOSS-14: reordered snapshot parts lost state

**Found by.** An independent tester of the earlier testers' leads (a model).

**Symptom.** An embedded replica lacked 4 accounts after two restarts. Its parts changed order, and each ended in its own CRC32C.

**Cause.** `StoredParts.locateParts` accepted the parts' offsets if the total length and CRC32C matched. Both are the same for every order of such parts.

**Fix.** The parts are compared with the stored content byte by byte.

**Attempts and alternatives.** SHA-256 was considered; a comparison is exact and needs no hashing.

**Cost and limits.** A start or an install reads the snapshot once more, normally from the page cache. That was not measured. A snapshot that was already written wrongly cannot be detected.

**Tests.** `ReorderedPartsTest`.

**Rerun.** `reordered_parts_corrupt_snapshot.py` passes (one run).
