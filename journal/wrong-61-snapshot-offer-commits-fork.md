# WRONG-61: a snapshot offer committed a reverted leader's forked entries

An independent tester of the core (a model) found it on real processes, with `clocks/restarted_reverted_leader_forks_feed.py`.

**Symptom.** A leader was reverted with its memory, appended other orders at the positions of acknowledged sales, and was restarted before it reached a peer. Its feed then had those orders instead of the sales. If the snapshot's source failed, its inventory diverged too, and it sold a seat twice.

**Cause.** Before an install, `SnapshotOfferGate` commits the entries that the snapshot or a term's end proves, by term and index. [WRONG-14](wrong-14-reverted-machine.md)'s rule for a former leader's own entries covered only appends. The peers had evicted the entries, so they sent no digest.

**Fix.** The gate commits nothing in the last term of a log that may be forked. The same mistake was in the install, which keeps a log that has the snapshot's position: the replica then served the forked entries to a peer that caught up. It now records that index in its metadata, and starts its log there, also after a restart. A snapshot that ends inside one of its entries proves the fork, and stops it (`snapshotThatEndsInsideAForkedEntryStopsTheReplica`, planted bug `snapshot-splits-own-entry`).

**Attempts.** Truncating the tail was rejected by reasoning, as the entries after the snapshot can be one of a sale's three copies. Compacting the log does not suffice, because storage deletes only whole segments. The second version of the tests reached no offer, since the peers had not compacted their logs.

**Cost.** A former leader that installs a snapshot fetches the feed records of its last round trip from its peers, and keeps its own copies in a `discarded-N` file. The metadata can have 8 more bytes, which e15b2a44 ignores.

**Tests.** `ForkedLogInstallTest`. The planted bugs `offer-commits-own-entries`, `uncompared-entries-served` and `uncompared-index-forgotten` each fail it with `LOST_COMMITTED_ENTRY`.

**Rerun.** The script passes on real processes, also with `--source-fails`.
