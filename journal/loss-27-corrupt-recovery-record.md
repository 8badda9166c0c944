# LOSS-27: a corrupt recovery record hid the records that the recovery kept

**Found by.** An independent tester of the fixes to recovery (a model).

**Symptom.** Damage had detached the only copy of the feed. With one corrupt byte in the recovery's record, all earlier records were `log_compacted`, although they were intact.

**Cause.** Detached records from before a recovery are served only if it kept them, and only its feed record had the last kept index.

**Fix.** The applied state now has the range that each recovery skipped ([WRONG-8](wrong-8-checkout-refunds-removed-order.md)), so every snapshot is a further copy. The attachment uses it.

**What remains.** A recovery from before protocol 3 is in no snapshot. If every copy of its record is lost, the detached records stay on disk, and are not served. `DetachedRecoveryTest.recordsThatARecoveryOfProtocol2KeptNeedNoCopyOfItsEntry` is expected to fail.

**Why no fix is possible.** A damaged replica has detached the records 1 to 500, of which those after 300 change no state, as `AppendRecord` does not. In run A, the winner's log ended at 500; in run B, at 300.
The range's start came from the clock, the recovery expired every session, and the winner's disk has since been replaced. So the only remaining record of 300 or 500 was the recovery entry.
Run A must serve index 400. Run B must not, because its consumers were told `entries_lost` for it.

**Cost.** 16 bytes in a snapshot for each recovery.

**Tests.** `FeedHistoryTest.detachedRecordsThatARecoveryKeptAreServed` with the corruption, and `corrupt_recovery_record_hides_kept_feed.py`, failed before the fix. `DetachedRecoveryTest.stateDecidesIfTheRecoveryEntryHasNoCopy` covers the discarded records.

**Changed tests.** The same tester judged two further test changes weaker. `DetachedRecoveryTest.laterRecoveryDoesNotProveWhatAnEarlierOneKept` declared the detached indexes absent in advance; its first version never did, and could not pass. It now does so only once storage no longer offers them, as a replica does.
`MixedProtocolTest.repeatedRecoveryStartsAfterAnyRangeThatProtocol2HasInTheLostTerm` had been replaced by a unit test. It is back, with the term that e15b2a44 would take.

**The safe behaviour.** The records stay on disk and are not served, and their indexes read as `log_compacted`. `DetachedRecoveryTest.recordsAreNotServedIfNothingShowsWhatTheRecoveryKept` replaces the test that demanded run A's answer.
Every recovery now records its range in the state, whatever protocol the log has enabled, so only data that e15b2a44 or cffc894 recovered is affected.
