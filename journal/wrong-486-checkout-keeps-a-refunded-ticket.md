# WRONG-486: a buyer keeps a ticket whose charge was refunded

Found by an independent tester (a model) of [WRONG-325's fix](wrong-325-checkout-refunds-transferred-tickets.md), which caused it.

**Symptom.** A recovery lost a purchase and the transfer of one of its two seats, so the checkout refunded the charge. A restore brought both orders back. The rerun, in either language, answered `missing` with the friend's order, and left the buyer's own valid and unnamed.

**Cause.** The clean-up after a saved failure returned `missing` before it had refunded any order. A restore always leaves a gap in the feed, so every partial transfer took that path.

**Fix.** It first refunds the buyer's own orders, about which the feed decides nothing. Other buyers' orders and the charge stay for the shop to decide.

**Test.** `CheckoutContract.cancelsTheBuyersPartOfATransferThatARestoreBringsBackAfterTheRefund`, for both languages.
