# WRONG-325: a checkout refunds the charge of transferred tickets

Found by two independent testers (models), of the user's journeys and of the clients.

**Symptom.** A webhook purchased the hold, the buyer transferred the order, and a rerun refunded the charge while the friend kept the tickets. After a reissue it refunded both the order and the charge. An ended session had the same effect without a webhook.

**Cause.** The checkouts were written before transfers. A transfer's order has no hold id, so `hold_not_found` names no order, which they read as "never purchased". Their look-up listed only the cart's buyer.

**Fix.** Every failed purchase now takes one path: the buyer's order with this payment, then another buyer's, then the saved result. The clean-up after a saved failure uses the same look-up. The storefront guide has the missing row.

## Options

| Option | Result |
|---|---|
| Keep the hold id in a transfer's order | A changed inventory rule. The rejection searches only one buyer's orders, so it would end just the reissue |
| Search the feed before every refund | Every restore leaves a gap, so each checkout that had only charged would end as `missing` |
| Accept any order with the payment reference | Another buyer can repeat a reference (`refundsALostOrderWhosePaymentReferenceAnotherBuyerUsed`), and the clean-up would cancel that buyer's tickets |
| **List the event's orders, and search the feed only if another buyer has the payment** | Chosen. Without such an order no ticket is valid, so a refund is right whatever the feed lacks |

With such an order and a gap, the result is `missing`, and nothing is refunded. That result is not saved, as it can change.

**Cost.** A checkout that fails after its charge lists the event's orders twice, 1,000 in a request. A successful one sends no further request.

**Tests.** In `CheckoutContract`, for both languages: `keepsTheChargeOfATransferredOrder`, `usesAReissuedOrder`, `keepsTheChargeOfATransferThatHasLeftTheFeed` and `reportsATransferredOrderThatARestoreBringsBackAfterTheRefund`.
