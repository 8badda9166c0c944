# WRONG-70: the checkouts refund a replacement that other replicas retain

**Found by.** An independent tester of the clients (a model), by reading the code. A developer of the change feed (a model) reproduced it with both example programs.

**Symptom.** A recovery lost an order, another session purchased the hold again, and the shop removed that order. One replica had deleted that purchase from its feed, and two had it. A rerun reported `failed: session_expired`, which follows its refund.

**Cause.** `log_compacted` describes one replica's retention. The search for the replacement skipped to that replica's first index.

**Fix.** At a gap, the search takes the page of any replica that retains the index, or else the shortest gap. Java uses a `ChangeFeed`, and JavaScript asks every endpoint.

**Cost and limits.** Each gap waits for the client timeout while an endpoint is unavailable. A purchase that only such a replica retains is still missed (WRONG-8, OTHER-36).
The read of the order's own entry still asks one replica. Its `log_compacted` can give `missing`, which keeps the charge.

**Test.** `CheckoutContract.doesNotRefundAReplacementThatOnlyOtherReplicasRetain` failed in both languages before the fix.
Its replicas share the test's process. A script for separate processes failed in its set-up, because the longer retention of one replica did not take effect, and was dropped.
