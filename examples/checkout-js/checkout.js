import { getOrThrow, hasSessionEnded, listAppliedWrites, SunlogError } from '@sunlog/client';

const HOLD_SEQUENCE = 1;
const PURCHASE_SEQUENCE = 2;
const RELEASE_SEQUENCE = 3;
const PAGE_SIZE = 1000;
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
 * "missing: " and the id of an order that the buyer does not have, if the feed cannot show whether a
 * refund is due. The charge is then unchanged.
 */
export async function completeCheckout({ client, store, payments, cart, reportStep }) {
  const { eventId, buyer } = cart;
  const owner = { event_id: eventId, buyer };
  requireSameEventAndBuyer();
  // A saved result does not skip buySeats, because the cluster may have lost its order since.
  const result = await buySeats();
  if (result.startsWith(MISSING)) return result;
  await executeOnce('result', () => result);
  const savedResults = readSavedResults();
  // After a restore, another session can purchase the hold again, under a new order id.
  if (!result.startsWith(FAILED) && result !== savedResults.at(-1)) {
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

  /** A hold or order id is a letter, the log index of its creation, and in a transaction "-K". */
  function parseIndex(id) {
    return Number(id.slice(1).split('-')[0]);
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
    // A second restore, from a newer backup, can contain the orders that the first one lost.
    const orders = await listPaidOrders();
    const otherOrders = orders.filter((order) => order.buyer !== buyer);
    const transferred = await findTransferredPurchase(holdId, otherOrders);
    const isMissing = transferred?.startsWith(MISSING);
    for (const order of orders.filter((candidate) => (transferred && !isMissing) || candidate.buyer === buyer)) {
      getOrThrow(await client.refundOrder({ ...owner, buyer: order.buyer, order_id: order.order_id }));
    }
    if (isMissing) return transferred;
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
    if (hasSessionEnded(response)) {
      // Without the hold no purchase can succeed, so a look-up is conclusive.
      await releaseHold(holdId);
    } else {
      // An unknown outcome throws. A refund would be wrong: the purchase may still commit.
      requireDecision(response);
      // Another session, such as a payment webhook's, may have purchased the hold for this payment.
      if (response.outcome === 'ok' || response.payment_reference === cart.id) return response.order_id;
    }
    // A rejection names no order after a transfer or a reissue, but the new order has the payment.
    const [own] = await listPaidOrders(buyer);
    if (own) return own.order_id;
    const transferred = await findTransferredPurchase(holdId, await listPaidOrders());
    return transferred ?? classifyAbsentOrder(FAILED + response.reason);
  }

  /** Only the feed shows whether `orders` stem from this buyer's purchase, or merely repeat its reference. */
  async function findTransferredPurchase(holdId, orders) {
    return orders.length === 0 ? undefined : findPurchaseInFeed(parseIndex(holdId), orders[0].order_id);
  }

  /** Returns `failure`, unless the checkout has completed and the shop may have refunded or deleted its order. */
  async function classifyAbsentOrder(failure) {
    const orderId = readSavedResults().at(-1) ?? failure;
    if (orderId.startsWith(FAILED)) return failure;
    const page = await readLog({ from: parseIndex(orderId), limit: 1 });
    if (page.lost_after !== undefined || hasRecovery(page)) {
      return (await findPurchaseInFeed(parseIndex(orderId), orderId)) ?? failure;
    }
    return page.entries.length > 0 ? orderId : MISSING + orderId;
  }

  /**
   * Returns the order id of a purchase with this buyer and payment at `firstIndex` or later, which
   * the feed has even if that order was transferred or removed. Without one, returns undefined only
   * if the feed has every entry that was not lost, and otherwise "missing: " and `missingOrderId`.
   */
  async function findPurchaseInFeed(firstIndex, missingOrderId) {
    let from = firstIndex;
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
    return isComplete ? undefined : MISSING + missingOrderId;
  }

  /** Returns a page, or the report of a gap. */
  async function readLog(request) {
    const page = await client.readLog(request);
    return ['log_compacted', 'entries_lost'].includes(page.reason) ? page : getOrThrow(page);
  }

  function hasRecovery(page) {
    return page.entries.some((entry) => entry.recovery);
  }

  /**
   * Returns the orders with this payment of `listedBuyer`, or of all buyers. The order that a
   * concurrent transfer creates is on a later page.
   */
  async function listPaidOrders(listedBuyer) {
    const request = { event_id: eventId, buyer: listedBuyer, limit: PAGE_SIZE };
    const orders = [];
    let pageToken;
    do {
      const response = await client.listOrders({ ...request, page_token: pageToken });
      if (response.reason === 'event_not_found') break;
      const page = getOrThrow(response);
      orders.push(...page.orders.filter((order) => order.payment_reference === cart.id));
      pageToken = page.next_page_token;
    } while (pageToken);
    return orders;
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
