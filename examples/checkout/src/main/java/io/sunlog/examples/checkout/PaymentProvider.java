package io.sunlog.examples.checkout;

import java.io.IOException;

/** Simulates a payment provider, which executes each operation once for an idempotency key. */
record PaymentProvider(Store ledger) {
  /** Returns whether the charge was approved. Only the card "declined" is not. */
  boolean chargeCard(String idempotencyKey, String card) throws IOException {
    String decision = card.equals("declined") ? "declined" : "approved";
    return ledger.saveIfAbsent(idempotencyKey + ".charge", decision).equals("approved");
  }

  void refundCharge(String idempotencyKey) throws IOException {
    ledger.saveIfAbsent(idempotencyKey + ".refund", "refunded");
  }
}
