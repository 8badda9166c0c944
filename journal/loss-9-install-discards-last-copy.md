# LOSS-9: a snapshot install discarded the last copy of a feed record

**Found by.** The journal knew it as a limit. An independent tester of storage (a model) showed it on real processes.

**Symptom.** A replica's log had a sale and then an uncommitted entry of a later term. The other 8 copies of the record were deleted, and the install discarded this one.

**Cause.** Heartbeat replies report the end of the log's last term only, so the replica could not tell that the sale was committed.

**Fix.** If its uncommitted entries span several terms, the replica asks its peers for the end of each (`TermEndsRequest`, protocol 3), and applies the committed ones before the transfer. Beside the last 16 terms, each replica keeps the ends of the last 4 terms up to each peer's mark, however many elections follow. That record has gaps, so a returning holder compares a feed record whenever the reported end and the next start are not adjacent.

A replaced disk at first knew no earlier term, so the replacement of all other disks hid every term's end. After an install, a replica now copies the ends from its peers with the same request. The [commit position](loss-26-stop-does-not-save-commit-index.md) also shortens the uncertain part of a log from a second to a round trip.

**Attempts and alternatives.** Truncating the entries that are known to be uncommitted would need no message, but would add a second place that truncates the log. It was not built. The first version recorded only 16 terms, on the wrong guess that more would need an unbounded record. Deriving a term's end from the peers' feeds was rejected by reasoning: it fails exactly when this log has the last copy.

**Cost and limits.** Such an install waits up to 1 s. The metadata grows by up to 128 bytes for each absent peer. A replaced disk copies the ends of the last 16 terms, but not those that are kept for an absent peer. So with more elections than that and the replacement of all other disks in one absence, the returning replica's entries of its last round trip go to a `discarded-N` file. The feed then has its other copies, for which each replaced disk has waited.

**Tests.** `FeedHistoryTest.installKeepsCommittedEntriesBeforeAnUncommittedTerm`; planted bug `install-without-term-ends`. `installKeepsCommittedEntriesAfterEighteenElections` failed with 16 terms. `installKeepsCommittedEntriesAfterAnElectionAndTheReplacementOfAllOtherDisks` failed before the ends were copied; planted bug `install-forgets-term-ends`. That case was not run on real processes.

**Rerun.** `k2_snapshot_install_discards_last_copy.py` passes (one run).
