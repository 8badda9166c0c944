# LOSS-9: a snapshot install discarded the last copy of a feed record

**Found by.** The journal knew it as a limit. An independent tester of storage (a model) showed it on real processes.

**Symptom.** A replica's log had a sale and then an uncommitted entry of a later term. The other 8 copies of the record were deleted, and the install discarded this one.

**Cause.** Heartbeat replies report the end of the log's last term only, so the replica could not tell that the sale was committed.

**Fix.** If its uncommitted entries span several terms, the replica asks its peers for the end of each (`TermEndsRequest`, protocol 3), and applies the committed ones before the transfer.

**Attempts and alternatives.** Truncating the entries that are known to be uncommitted would need no message, but would add a second place that truncates the log. It was not built.

**Cost and limits.** Such an install waits up to 1 s. **Still open:** peers record 16 terms. A replica that returns after more elections discards the entries after its saved commit index, about its last second, and depends on another copy. Closing that needs an unbounded record of terms.

**Tests.** `FeedHistoryTest.installKeepsCommittedEntriesBeforeAnUncommittedTerm`; planted bug `install-without-term-ends`. `installKeepsCommittedEntriesOfATermThatThePeersNoLongerRecord` is expected to fail.

**Rerun.** `k2_snapshot_install_discards_last_copy.py` passes (one run).
