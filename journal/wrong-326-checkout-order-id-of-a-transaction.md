# WRONG-326: the JavaScript checkout never refunds a lost order such as `o8-1`

Found by two independent testers (models), of the user's journeys and of the clients.

**Symptom.** After a restore, every rerun failed with "from must be a finite number", and the charge stayed.

**Cause.** Transactions added the suffix `-K` to ids. Only the Java checkout's `parseIndex` was changed, and the shared tests had no transaction.

**Fix.** The JavaScript one drops the suffix too.

**Test.** `CheckoutContract.refundsALostOrderThatATransactionCreated`.
