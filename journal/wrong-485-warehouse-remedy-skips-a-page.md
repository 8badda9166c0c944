# WRONG-485: the warehouse guide's remedy after a recovery skips later sales

Found by an independent tester (a model), who ran the guide's consumer and followed its table. 0.1.0 has the same text.

**Symptom.** After `sunlog recover`, the cluster had sold seats 1, 2 and 4, and the warehouse only 1 and 2. Consumers that had read no lost sale ended correctly.

**Cause.** `entries_lost` continues at the `recovery` entry. The consumer stopped again at that entry and rolled back its page. The table gave both stops one remedy, "continue from `next_index`", which then skipped the rest of the page.

**Fix.** The consumer no longer stops at a `recovery` entry. One that has read a lost or moved write gets `entries_lost` first, so the second stop protected nothing. A second remedy, "continue after the entry's index", would also have worked, but stops every consumer at every recovery.

**Test.** `RecoveryTest.test_consumer_of_the_warehouse_guide_follows_a_recovery`, a system test that takes the consumer from the guide.
