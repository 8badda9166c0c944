const HOLD_SEQUENCE = 1;
const PURCHASE_SEQUENCE = 2;
const RELEASE_SEQUENCE = 3;
const FAILED = 'failed: ';

/**
 * Holds seats, charges a card and purchases the hold. After a crash or an exception, run it again
 * with the same cart: the buyer ends with one order and one charge, or with neither.
 *
 * The client id is saved before the first write, and each write has a fixed sequence, so a
 * repeated write returns its first result. Returns the order id, or "failed: " and a reason.
 */
export function completeCheckout({ client, store, payments, cart, reportStep }) {
  const { eventId, buyer } = cart;
  return executeOnce('result', buySeats);

  async function buySeats() {
    const clientId = await executeOnce('client', createClientId);
    const holdId = await executeOnce('hold', () => holdSeats(clientId));
    if (holdId.startsWith(FAILED)) return holdId;
    const approved = await payments.chargeCard(cart.id, cart.card);
    await reportStep(`charge ${approved ? 'approved' : 'declined'}`);
    if (!approved) {
      const request = { clientId, sequence: RELEASE_SEQUENCE, eventId, buyer, holdId };
      // The outcome does not matter: a hold that is not released expires.
      await client.callMethod('ReleaseHold', request).catch(() => {});
      return `${FAILED}card_declined`;
    }
    const orderId = await purchaseHold(clientId, holdId);
    await reportStep(`purchase ${orderId}`);
    if (orderId.startsWith(FAILED)) {
      await payments.refundCharge(cart.id);
      await reportStep('refund completed');
    }
    return orderId;
  }

  async function createClientId() {
    return (await client.callMethod('CreateClient', {})).client.clientId;
  }

  async function holdSeats(clientId) {
    const request = { clientId, sequence: HOLD_SEQUENCE, eventId, buyer, count: cart.seatCount };
    const response = await client.callMethod('CreateHold', request);
    // After session_expired a hold may exist, but no card was charged for it, and it expires.
    return response.holdResult?.holdId ?? FAILED + response.reason;
  }

  async function purchaseHold(clientId, holdId) {
    const request = { clientId, sequence: PURCHASE_SEQUENCE, eventId, buyer, holdId };
    // An unknown outcome throws. A refund would be wrong: the purchase may still commit.
    const response = await client.callMethod('PurchaseHold', { ...request, paymentReference: cart.id });
    // After session_expired the purchase will never run again, so a look-up is conclusive.
    const order = response.reason === 'session_expired' ? await findOrder() : response.orderResult;
    return order?.orderId ?? FAILED + response.reason;
  }

  async function findOrder() {
    let pageToken = '';
    do {
      const response = await client.callMethod('ListOrders', { eventId, buyer, pageToken });
      const page = response.orderPage;
      if (!page) throw new Error(`ListOrders: ${response.reason}`);
      const order = page.orders.find((candidate) => candidate.paymentReference === cart.id);
      if (order) return order;
      pageToken = page.nextPageToken;
    } while (pageToken);
    return undefined;
  }

  /** Returns the saved value of `step`, after executing and saving it if there is none. */
  async function executeOnce(name, step) {
    const key = `${cart.id}.${name}`;
    const saved = store.findValue(key);
    if (saved !== undefined) return saved;
    const computed = await step();
    await reportStep(`${name} ${computed}`);
    const value = store.saveIfAbsent(key, computed);
    await reportStep(`saved ${name}`);
    return value;
  }
}
