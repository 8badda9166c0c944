import { getOrThrow, hasSessionEnded, listAppliedWrites, SunlogError } from '@sunlog/client';

const HOLD_SEQUENCE = 1;
const PURCHASE_SEQUENCE = 2;
const RELEASE_SEQUENCE = 3;
const FAILED = 'failed: ';
const MISSING = 'missing: ';
const PURCHASE_OPERATIONS = ['purchase_hold', 'create_order'];

/** A cart that no rerun can complete. */
export class InvalidCartError extends Error {}

function requireDecision(response) {
  if (response.outcome !== 'ok' && response.outcome !== 'rejected') throw new SunlogError(response);
}

/**
 * Holds seats, charges a card and purchases the hold. After a crash or an exception, run it again
 * with the same cart: the buyer ends with one order and one charge, or with neither. After a
 * restore or a `sunlog recover`, which can lose an order, run a completed checkout again too.
 *
 * The client id is saved before the first write, and each write has a fixed sequence, so a
 * repeated write returns its first result. Returns the order id; "failed: " and a reason; or
 * "missing: " and the id of an order that no longer exists, and whose charge stays because the feed
 * cannot show that a refund is due.
 */
export async function completeCheckout({ client, store, payments, cart, reportStep }) {
  const { eventId, buyer } = cart;
  const owner = { event_id: eventId, buyer };
  requireSameEventAndBuyer();
  // A saved result does not skip buySeats, because the cluster may have lost its order since.
  const result = await buySeats();
  const purchased = !result.startsWith(FAILED) && !result.startsWith(MISSING);
  await executeOnce('result', () => result);
  const savedResults = readSavedResults();
  // After a restore, another session can purchase the hold again, under a new order id.
  if (purchased && result !== savedResults.at(-1)) {
    store.saveIfAbsent(getResultKey(savedResults.length), result);
  }
  return result;

  /** Under another event or buyer, a rerun would miss its order and refund the charge. */
  function requireSameEventAndBuyer() {
    const key = `${cart.id}.cart`;
    const actual = `event '${eventId}' and buyer '${buyer}'`;
    // Only a run that precedes every write may define them.
    const started = store.findValue(`${cart.id}.client`) !== undefined;
    const expected = started ? (store.findValue(key) ?? actual) : store.saveIfAbsent(key, actual);
    if (expected !== actual) throw new InvalidCartError(`checkout ${cart.id} has ${expected}, not ${actual}`);
  }

  /** An order id is "o" and the log index of its purchase. */
  function parseIndex(orderId) {
    return Number(orderId.slice(1));
  }

  /** Returns the first result, and each order id that has replaced it since. */
  function readSavedResults() {
    const results = [];
    for (;;) {
      const saved = store.findValue(getResultKey(results.length));
      if (saved === undefined) return results;
      results.push(saved);
    }
  }

  function getResultKey(index) {
    return `${cart.id}.result${index === 0 ? '' : `-${index}`}`;
  }

  async function buySeats() {
    const clientId = await executeOnce('client', createClientId);
    const holdId = await executeOnce('hold', () => holdSeats(clientId));
    if (holdId.startsWith(FAILED)) return holdId;
    const approved = await payments.chargeCard(cart.id, cart.card);
    await reportStep(`charge ${approved ? 'approved' : 'declined'}`);
    if (!approved) {
      // The outcome does not matter: a hold that is not released expires.
      await client.releaseHold({ client_id: clientId, sequence: RELEASE_SEQUENCE, ...owner, hold_id: holdId });
      return `${FAILED}card_declined`;
    }
    const orderId = store.findValue(`${cart.id}.failure`) ?? (await purchaseHold(clientId, holdId));
    await reportStep(`purchase ${orderId}`);
    return orderId.startsWith(FAILED) ? cancelPurchase(holdId, orderId) : orderId;
  }

  async function cancelPurchase(holdId, failure) {
    // Saved before the refund, so that no later run purchases seats for a refunded charge.
    const savedFailure = await executeOnce('failure', () => failure);
    await releaseHold(holdId);
    // A second restore, from a newer backup, can contain the order that the first one lost.
    const order = await findOrder();
    if (order) getOrThrow(await client.refundOrder({ ...owner, order_id: order.order_id }));
    await payments.refundCharge(cart.id);
    await reportStep('refund completed');
    return savedFailure;
  }

  /** Ensures that no session, such as a payment webhook's, can purchase the hold any more. */
  async function releaseHold(holdId) {
    requireDecision(await client.releaseHold({ ...owner, hold_id: holdId }));
  }

  async function createClientId() {
    return getOrThrow(await client.createClient()).client_id;
  }

  async function holdSeats(clientId) {
    const request = { client_id: clientId, sequence: HOLD_SEQUENCE, ...owner, count: cart.seatCount };
    const response = await client.createHold(request);
    // If the session has ended, a hold may exist, but no card was charged for it, and it expires.
    if (!hasSessionEnded(response)) requireDecision(response);
    return response.hold_id ?? FAILED + response.reason;
  }

  async function purchaseHold(clientId, holdId) {
    const request = { client_id: clientId, sequence: PURCHASE_SEQUENCE, ...owner, hold_id: holdId };
    const response = await client.purchaseHold({ ...request, payment_reference: cart.id });
    if (!hasSessionEnded(response)) {
      // An unknown outcome throws. A refund would be wrong: the purchase may still commit.
      requireDecision(response);
      // Another session, such as a payment webhook's, may have purchased the hold for this payment.
      const purchased = response.outcome === 'ok' || response.payment_reference === cart.id;
      return purchased ? response.order_id : FAILED + response.reason;
    }
    // Without the hold no purchase can succeed, so a look-up is conclusive.
    await releaseHold(holdId);
    return (await findOrder())?.order_id ?? classifyAbsentOrder(FAILED + response.reason);
  }

  /** Returns `failure`, unless the checkout has completed and the shop may have refunded or deleted its order. */
  async function classifyAbsentOrder(failure) {
    const orderId = readSavedResults().at(-1) ?? failure;
    if (orderId.startsWith(FAILED)) return failure;
    const page = await readLog({ from: parseIndex(orderId), limit: 1 });
    if (page.lost_after !== undefined || hasRecovery(page)) return classifyLostOrder(orderId, failure);
    return page.entries.length > 0 ? orderId : MISSING + orderId;
  }

  /**
   * Searches the feed after `lostOrderId` for another session's purchase with this buyer and
   * payment, which it has even if the shop has removed that order. Returns `failure` only if the
   * feed has every entry since the loss.
   */
  async function classifyLostOrder(lostOrderId, failure) {
    let from = parseIndex(lostOrderId);
    let lastIndex = Infinity;
    let isComplete = true;
    while (from <= lastIndex) {
      const page = await readLog({ from, event: eventId });
      for (const { request, result } of page.entries.flatMap(listAppliedWrites)) {
        const purchased = PURCHASE_OPERATIONS.includes(request.operation) && request.event_id === eventId;
        if (purchased && request.buyer === buyer && request.payment_reference === cart.id) return result.order_id;
      }
      from = page.next_index;
      if (page.outcome === 'ok') lastIndex = Math.min(lastIndex, page.index);
      else isComplete &&= hasRecovery(page) || page.lost_through + 1 === from;
    }
    return isComplete ? failure : MISSING + lostOrderId;
  }

  /** Returns a page, or the report of a gap. */
  async function readLog(request) {
    const page = await client.readLog(request);
    return ['log_compacted', 'entries_lost'].includes(page.reason) ? page : getOrThrow(page);
  }

  function hasRecovery(page) {
    return page.entries.some((entry) => entry.recovery);
  }

  async function findOrder() {
    let pageToken;
    do {
      const response = await client.listOrders({ ...owner, page_token: pageToken });
      if (response.reason === 'event_not_found') break;
      const page = getOrThrow(response);
      const order = page.orders.find((candidate) => candidate.payment_reference === cart.id);
      if (order) return order;
      pageToken = page.next_page_token;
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
