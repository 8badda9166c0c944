# WRONG-8: a rerun refunds an order that the shop removed

The examples' README listed the deleted event as a limit. An independent tester of the clients (a model) showed it on real processes, and a tester of leads (a model) showed the refunded order.

## Symptom

A checkout completed, and the shop deleted its event or refunded its order. After a restore that lost nothing, a rerun refunded the charge.

## Cause

Both checkouts took an absent order for a lost one. After a restore they could not do better: the new cluster did not keep the index of its backup.

## Fix

The applied state keeps the indexes between the backup and the new log. A feed read in that range is still `log_compacted`, and has `lost_after`.
A completed checkout whose order is gone reads the feed at the order's index. It refunds only for `lost_after` or a `recovery` entry. It returns the order id if the feed has the purchase, and otherwise `missing: ORDER_ID`, without a refund.
A checkout that never completed still refunds if it finds no order.

Rejected by reasoning: a `recovery` feed record at the restore would turn the promised `log_compacted` into `entries_lost`, and expire with the retention. A file beside the snapshot would reach only one replica.

## Cost

- Snapshot format 3 has one more field. A restored snapshot therefore has protocol 3, and e15b2a44 cannot run a cluster that this release restored.

## Tests

In `CheckoutContract`, for both languages: `doesNotRefundAnOrderThatTheShopRefunded` and `doesNotRefundAnOrderOfADeletedEvent`, which failed on the old code (run in Java).
`refundsACompletedCheckoutWhoseOrderAndSessionAreGone` imitated a recovery by refunding the order, and so asserted the bug. `refundsACompletedCheckoutWhoseOrderARecoveryLost` replaces it, with a real recovery of three replicas.
Its first version expected the event to survive, and failed once: the recovery discarded the event too, as the only survivor had not saved its commit.

On real processes, `k6_checkout_refunds_after_event_deletion.py` passes in both languages, and `checkout_refunds_refunded_order.py` passes. Orders that a restore had lost were refunded through each of three replicas.

## A replaced order

An independent tester of clients (a model) let a webhook purchase the surviving hold of a lost order. A rerun returned the new order, but the write-once result kept the lost id. After the event's deletion, the next rerun judged that id and refunded the valid sale.
Each order id that differs from the last saved one is now saved under the next key, and the last is judged.

`doesNotRefundTheReplacementOfALostOrder` failed on the old code in both languages, and `checkout_refunds_repurchased_order.py` passes.

Reading the code showed that a replacement was still refunded if the shop removed it before any rerun. Before they refund a lost order, both checkouts now search the event's feed after it for a purchase with their payment.
That costs one filtered scan of the entries since the loss for each lost order, and the refund waits while the feed is unavailable.
`doesNotRefundAReplacementThatWasRemovedBeforeAnyRerun` and `doesNotRefundAReplacementThatTheShopRefundedAfterARecovery` failed before (run in Java), and pass in both languages. `checkout_refunds_repurchased_order.py --no-rerun` passes.

## After a second restore

A backup did not carry the indexes that an earlier restore or recovery had lost, so such an order was `missing`, and was not refunded. So was one whose recovery entry had expired.
The state now has the last 255 ranges of both kinds, a backup carries them, and a restore adds its own.

This takes backup format 3, which e15b2a44 refuses. It is written only if there is such a range, which implies protocol 3, so backups during a rolling upgrade keep format 2.
A restore by e15b2a44 recorded its range nowhere, and a recovery before protocol 3 only in the feed. Their orders can still be `missing`, which asks the shop to decide. `refundsAnOrderThatARestoreOfProtocol2Lost` is expected to fail.

`CheckoutContract.refundsACompletedCheckoutWhoseOrderTheRestoreBeforeTheLastLost` and `second_restore_forgets_lost_indexes.py` failed before. `BackupAfterRecoveryTest` covers a recovery's range in both kinds of backup.

## A replacement test was weaker

A reviewer of the changed tests (a model) found it. In the test of e15b2a44, neither the hold nor the order remained. In its replacement the hold survives, so a checkout that refunds only when it finds the hold would pass.
`refundsACompletedCheckoutWhoseOrderAndSessionAreGone` is back with its three assertions, after a real recovery that loses the hold too. The tests with two restores now assert the exact result and the seat counts.

## Why a rerun cannot decide the two open cases

A rerun's decision is a function of its saved values, the payment's state, the inventory, the session table, the feed and the lost ranges. Each case has two histories that agree in all of them, and need opposite decisions.
Both rest on two facts: a restore empties the feed and the session table, and the inventory keeps nothing of a deleted event.

**A restore by e15b2a44.** The event is created at index 10, purchased at 12 and deleted at 13.

| History | Backup | Correct decision |
|---|---|---|
| A | At index 9 | Refund: the order was lost |
| B | At index 13 | Keep the charge: the shop removed the order |

The checkout has saved the same values, and both inventories lack the event. That release starts the new log at the wall time in microseconds, whatever the backup's index, and records no lost range.
Only the log time differs, and not if A's restored replica waits for its peers longer by the time between the two backups. `refundsAnOrderThatARestoreOfProtocol2Lost` edits the log time to that effect.
No later release can recover an index that was never written down. `missing` is the one answer that is false in neither history, and leaves the decision to the shop, which has the backup.

A checkout could separate the histories in advance, with a second order in a ledger event that the shop never changes. That was not built: it keeps an order in memory for every sale for ever, which deleting an event is meant to end. It also cannot help a checkout that ran before the upgrade.

**A replacement that has left the feed.** A restore loses the order and keeps its hold. In A the hold expires, and in B a webhook purchases it. In both, the shop deletes the event, and a second restore or the retention removes those entries before any rerun.
A needs a refund and B none, but only the removed entries differ. The checkout refunds, as promised for a lost order, so the buyer has neither an order nor a charge. `doesNotRefundARemovedReplacementThatHasLeftTheFeed` is expected to fail.

`sunlog log --backup` omitted `lost_after`, and now shares the replica's code for it. `BackupFeedTest.lostIndexIsReportedWithLostAfter` covers that.

## A replacement without a hold

An independent tester of the recovery and settings fixes (a model) ordered the lost seats again with `CreateOrder` and the same payment, and deleted the event. The rerun refunded it, because the search of the feed matched only `PurchaseHold`.
Both checkouts now match both requests. `doesNotRefundARemovedReplacementThatWasOrderedWithoutAHold` failed before in both languages, and `checkout_refunds_direct_replacement.py` passes.

## Another buyer's order as a replacement

An independent tester of the settings and checkout fixes (a model) lost an order in a restore, and let another buyer order with a `payment_reference` equal to the checkout's id. The rerun returned that order and kept the charge, so its buyer had neither seats nor a refund.
The search of the feed compared only the reference, which is free-form, whereas the search of the orders also filters by buyer. Matching `CreateOrder` had widened the mistake.
Both checkouts now compare the buyer too, at no cost. `refundsALostOrderWhosePaymentReferenceAnotherBuyerUsed` covers both requests, and failed before in both languages. `checkout_accepts_other_buyers_order.py` passes.

## The safe answer to both cases

The checkouts now refund a completed sale only with a proof: the feed shows that the order was lost, and has every entry since, without a replacement. Otherwise the result is `missing`, which is false in neither history of either case.
`lost_through` in a `log_compacted` answer tells whether the feed continues right after the loss. The first idea was to read `lost_after` at `next_index - 1`, but after two restores that index cannot be told from a sibling's.

So the wrong refund of a replacement is gone. The price is that an order which the restore before the last one lost is `missing` instead of refunded, unless a rerun came in between, as the examples' README asks.
The comparison of log times, which recognised some of e15b2a44's restores, is deleted: it could not show that no replacement existed. So is the search of other replicas' feeds, as retention is now the same on all.

`CheckoutContract.doesNotRefundARemovedReplacementThatHasLeftTheFeed` and `reportsAnOrderAsMissingThatARestoreWithoutLostAfterLost` test the two answers.
