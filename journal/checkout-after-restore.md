# The example checkouts after a restore

A checkout that was killed after its charge failed for ever after a restore, with
`invalid_client_id`: the buyer had paid, and had neither an order nor a refund. Six new contract tests
failed in both languages. They show three faults:

1. An invalid client id was not handled at any step. It now counts as an ended session, like
   `session_expired`: the write will never run again, so a look-up of the order is conclusive.
2. A completed checkout returned its saved order id although the restore had lost the order. Every run
   now repeats the purchase, which returns its first result or leads to the look-up.
3. The look-up threw if the restore had lost the event too.

The first fix passed in JavaScript and still failed in Java, whose client reported a resend's
`invalid_client_id` as `unconfirmed`. The outcome must stay unknown, as the backup may contain the
write, but the reason is now kept. A session also kept its invalid id for ever, and now replaces it.

Purchasing a surviving hold under a new client id would save the sale. It was not built: it needs a
saved id for each restore, and could sell seats for a payment that the shop refunded after the backup.
The checkout refunds instead, and the hold expires. The failure is saved before the refund, so that no
later run purchases seats for it.

One case stays ambiguous. A completed checkout whose session has ended cannot tell a deleted event from
a lost one, and refunds the charge if it is run again.
