/** Simulates a payment provider, which executes each operation once for an idempotency key. */
export class PaymentProvider {
  constructor(ledger) {
    this.ledger = ledger;
  }

  /** Returns whether the charge was approved. Only the card "declined" is not. */
  async chargeCard(idempotencyKey, card) {
    const decision = card === 'declined' ? 'declined' : 'approved';
    return this.ledger.saveIfAbsent(`${idempotencyKey}.charge`, decision) === 'approved';
  }

  async refundCharge(idempotencyKey) {
    this.ledger.saveIfAbsent(`${idempotencyKey}.refund`, 'refunded');
  }
}
