# HANG-110 and HANG-111: an intact former leader stopped as reverted

**Trace.** Both are one fault. In seed 91003804, region1-1 restarts with a corrupt log, and keeps only its snapshot at index 337 of term 2. Its check to region4-1 has the digest 0 for that position.
region4-1 wrote that entry, and had lost its commit index in a power loss. It must take an unknown digest for a fork, and stops.

**Cause.** The digest of a replica's own snapshot came from its log. Only that of an installed snapshot was stored, in the metadata, which is in the log's files too.

**Fix.** A snapshot's content has the digest of its last entry, and a start with a damaged log takes it from there. The comparison is unchanged, and an unknown digest still counts as a fork.
Omitting a flagged peer's digest was [rejected earlier](independent-test-rollbacks.md). Storing it in the metadata would not survive the loss of all log segments.

**What remains.** A snapshot of an earlier release has no digest until the next one replaces it. The digest in offers and in the metadata is now needed only for those snapshots.

**Tests.** `MissingDigestTest` scripts the seed's fault. The planted bug is `damaged-log-loses-snapshot-digest`.

**The same with an intact log.** Seed 503001116 at 49506202 stopped a former leader in the same way. Its peer had a slow disk, saved its snapshot at index 994 before its log's fsync, and lost power. Its log was shorter but not damaged, and the start took the snapshot's digest only after damage.
That condition is deleted: a start takes the digest whenever the log lacks it. `intactLeaderKeepsRunningBesideAPeerWhoseSnapshotIsAheadOfItsLog` fails with the condition, which is the planted bug `power-loss-loses-snapshot-digest`.
