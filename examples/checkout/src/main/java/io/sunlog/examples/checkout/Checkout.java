package io.sunlog.examples.checkout;

import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds seats, charges a card and purchases the hold. After a crash or an exception, run it again
 * with the same cart: the buyer ends with one order and one charge, or with neither. After a
 * restore or a {@code sunlog recover}, which can lose an order, run a completed checkout again too.
 *
 * <p>The client id is saved before the first write, and each write has a fixed sequence, so a
 * repeated write returns its first result.
 *
 * @param stepListener gets a line after each step
 */
record Checkout(
    SunlogClient client,
    Store store,
    PaymentProvider payments,
    Cart cart,
    Consumer<String> stepListener) {
  private static final long HOLD_SEQUENCE = 1;
  private static final long PURCHASE_SEQUENCE = 2;
  private static final long RELEASE_SEQUENCE = 3;
  private static final int PAGE_SIZE = 1000;
  private static final String FAILED = "failed: ";
  private static final String MISSING = "missing: ";
  private static final Set<String> GAP_REASONS = Set.of("log_compacted", "entries_lost");

  /**
   * What to buy. {@code id} names this checkout in the store, the payment and the order. An empty
   * {@code category} allows any that is not restricted.
   */
  record Cart(
      String id, String eventId, String buyer, int seatCount, String category, String card) {}

  private interface Step {
    String execute() throws IOException;
  }

  /**
   * Returns the order id; "failed: " and a reason; or "missing: " and the id of an order that the
   * buyer does not have, if the feed cannot show whether a refund is due. The charge is then
   * unchanged.
   */
  String completeCheckout() throws IOException {
    requireSameEventAndBuyer();
    // A saved result does not skip buySeats, because the cluster may have lost its order since.
    String result = buySeats();
    if (result.startsWith(MISSING)) {
      return result;
    }
    executeOnce("result", () -> result);
    List<String> savedResults = readSavedResults();
    // After a restore, another session can purchase the hold again, under a new order id.
    if (!result.startsWith(FAILED) && !result.equals(savedResults.get(savedResults.size() - 1))) {
      store.saveIfAbsent(getResultKey(savedResults.size()), result);
    }
    return result;
  }

  /** Under another event or buyer, a rerun would miss its order and refund the charge. */
  private void requireSameEventAndBuyer() throws IOException {
    String key = cart.id() + ".cart";
    String actual = "event '" + cart.eventId() + "' and buyer '" + cart.buyer() + "'";
    // Only a run that precedes every write may define them.
    String expected =
        store.findValue(cart.id() + ".client").isPresent()
            ? store.findValue(key).orElse(actual)
            : store.saveIfAbsent(key, actual);
    if (!expected.equals(actual)) {
      throw new IllegalArgumentException(
          "invalid argument: checkout " + cart.id() + " has " + expected + ", not " + actual);
    }
  }

  /** A hold or order id is a letter, the log index of its creation, and in a transaction "-K". */
  private static long parseIndex(String id) {
    return Long.parseLong(id.substring(1).split("-", 2)[0]);
  }

  /** Returns the first result, and each order id that has replaced it since. */
  private List<String> readSavedResults() throws IOException {
    List<String> results = new ArrayList<>();
    for (Optional<String> result = store.findValue(getResultKey(0));
        result.isPresent();
        result = store.findValue(getResultKey(results.size()))) {
      results.add(result.get());
    }
    return results;
  }

  private String getResultKey(int index) {
    return cart.id() + ".result" + (index == 0 ? "" : "-" + index);
  }

  private String buySeats() throws IOException {
    String clientId = executeOnce("client", () -> client.createClientId().getValueOrThrow());
    String holdId = executeOnce("hold", () -> holdSeats(clientId));
    if (holdId.startsWith(FAILED)) {
      return holdId;
    }
    boolean approved = payments.chargeCard(cart.id(), cart.card());
    stepListener.accept("charge " + (approved ? "approved" : "declined"));
    if (!approved) {
      // The outcome does not matter: a hold that is not released expires.
      client
          .getInventory()
          .withIdentity(clientId, RELEASE_SEQUENCE)
          .releaseHold(cart.eventId(), holdId, cart.buyer());
      return FAILED + "card_declined";
    }
    Optional<String> failure = store.findValue(cart.id() + ".failure");
    String orderId = failure.isPresent() ? failure.get() : purchaseHold(clientId, holdId);
    stepListener.accept("purchase " + orderId);
    return orderId.startsWith(FAILED) ? cancelPurchase(holdId, orderId) : orderId;
  }

  private String cancelPurchase(String holdId, String failure) throws IOException {
    // Saved before the refund, so that no later run purchases seats for a refunded charge.
    String savedFailure = executeOnce("failure", () -> failure);
    releaseHold(holdId);
    // A second restore, from a newer backup, can contain the orders that the first one lost.
    List<Order> orders = listPaidOrders(Optional.empty());
    List<Order> otherOrders =
        orders.stream().filter(order -> !order.getBuyer().equals(cart.buyer())).toList();
    Optional<String> transferred = findTransferredPurchase(holdId, otherOrders);
    Optional<String> missing = transferred.filter(result -> result.startsWith(MISSING));
    for (Order order : orders) {
      if ((transferred.isPresent() && missing.isEmpty()) || order.getBuyer().equals(cart.buyer())) {
        client
            .getInventory()
            .refundOrder(cart.eventId(), order.getOrderId(), order.getBuyer())
            .getValueOrThrow();
      }
    }
    if (missing.isPresent()) {
      return missing.get();
    }
    payments.refundCharge(cart.id());
    stepListener.accept("refund completed");
    return savedFailure;
  }

  /** Ensures that no session, such as a payment webhook's, can purchase the hold any more. */
  private void releaseHold(String holdId) {
    Result<?> release = client.getInventory().releaseHold(cart.eventId(), holdId, cart.buyer());
    if (!(release instanceof Result.Rejected)) {
      release.getValueOrThrow();
    }
  }

  private String holdSeats(String clientId) {
    var request =
        CreateHoldRequest.newBuilder()
            .setEventId(cart.eventId())
            .setBuyer(cart.buyer())
            .setCount(cart.seatCount())
            .setCategory(cart.category());
    Result<HoldResult> hold =
        client.getInventory().withIdentity(clientId, HOLD_SEQUENCE).createHold(request.build());
    // If the session has ended, a hold may exist, but no card was charged for it, and it expires.
    if (hold instanceof Result.Rejected || hasSessionEnded(hold)) {
      return FAILED + hold.getReason();
    }
    return hold.getValueOrThrow().getHoldId();
  }

  private String purchaseHold(String clientId, String holdId) throws IOException {
    var request =
        PurchaseHoldRequest.newBuilder()
            .setEventId(cart.eventId())
            .setBuyer(cart.buyer())
            .setHoldId(holdId)
            .setPaymentReference(cart.id());
    Result<OrderResult> order =
        client
            .getInventory()
            .withIdentity(clientId, PURCHASE_SEQUENCE)
            .purchaseHold(request.build());
    if (hasSessionEnded(order)) {
      // Without the hold no purchase can succeed, so a look-up is conclusive.
      releaseHold(holdId);
    } else if (!(order instanceof Result.Rejected)) {
      // Any other unknown outcome throws. A refund would be wrong: the purchase may still commit.
      return order.getValueOrThrow().getOrderId();
    } else if (order.response().getOrder().getPaymentReference().equals(cart.id())) {
      // Another session, such as a payment webhook's, has purchased the hold for this payment.
      return order.response().getOrder().getOrderId();
    }
    // A rejection names no order after a transfer or a reissue, but the new order has the payment.
    List<Order> ownOrders = listPaidOrders(Optional.of(cart.buyer()));
    if (!ownOrders.isEmpty()) {
      return ownOrders.get(0).getOrderId();
    }
    Optional<String> transferred =
        findTransferredPurchase(holdId, listPaidOrders(Optional.empty()));
    return transferred.isPresent()
        ? transferred.get()
        : classifyAbsentOrder(FAILED + order.getReason());
  }

  /**
   * Only the feed shows whether {@code orders} stem from this buyer's purchase, or merely repeat
   * its reference.
   */
  private Optional<String> findTransferredPurchase(String holdId, List<Order> orders) {
    return orders.isEmpty()
        ? Optional.empty()
        : findPurchaseInFeed(parseIndex(holdId), orders.get(0).getOrderId());
  }

  /**
   * Returns {@code failure}, unless the checkout has completed and the shop may have refunded or
   * deleted its order.
   */
  private String classifyAbsentOrder(String failure) throws IOException {
    List<String> savedResults = readSavedResults();
    String orderId = savedResults.isEmpty() ? failure : savedResults.get(savedResults.size() - 1);
    if (orderId.startsWith(FAILED)) {
      return failure;
    }
    var request =
        ReadLogRequest.newBuilder()
            .setFeedVersion(FeedEntries.LATEST_VERSION)
            .setFrom(parseIndex(orderId))
            .setLimit(1);
    Result<LogPage> result = client.getInventory().readLog(request.build());
    LogPage page = result.response().getLogPage();
    if (page.hasLostAfter() || hasRecovery(page)) {
      return findPurchaseInFeed(parseIndex(orderId), orderId).orElse(failure);
    }
    boolean isCompacted = result.getReason().equals("log_compacted");
    return !isCompacted && result.getValueOrThrow().getEntriesCount() > 0
        ? orderId
        : MISSING + orderId;
  }

  /**
   * Returns the order id of a purchase with this buyer and payment at {@code firstIndex} or later,
   * which the feed has even if that order was transferred or removed. Without one, returns empty
   * only if the feed has every entry that was not lost, and otherwise "missing: " and {@code
   * missingOrderId}.
   */
  private Optional<String> findPurchaseInFeed(long firstIndex, String missingOrderId) {
    var request =
        ReadLogRequest.newBuilder()
            .setFeedVersion(FeedEntries.LATEST_VERSION)
            .setEvent(cart.eventId())
            .setFrom(firstIndex);
    long lastIndex = Long.MAX_VALUE;
    boolean isComplete = true;
    while (request.getFrom() <= lastIndex) {
      Result<LogPage> result = client.getInventory().readLog(request.build());
      LogPage page;
      if (GAP_REASONS.contains(result.getReason())) {
        page = result.response().getLogPage();
        isComplete &= hasRecovery(page) || page.getLostThrough() + 1 == page.getNextIndex();
      } else {
        page = result.getValueOrThrow();
        lastIndex = Math.min(lastIndex, result.getIndex());
      }
      for (LogEntry entry : page.getEntriesList()) {
        for (WriteEntry write : FeedEntries.listAppliedWrites(entry)) {
          if (isOwnPurchase(write)) {
            return Optional.of(write.getResult().getOrderResult().getOrderId());
          }
        }
      }
      request.setFrom(page.getNextIndex());
    }
    return isComplete ? Optional.empty() : Optional.of(MISSING + missingOrderId);
  }

  private static boolean hasRecovery(LogPage page) {
    return page.getEntriesList().stream().anyMatch(LogEntry::hasRecovery);
  }

  private boolean isOwnPurchase(WriteEntry write) {
    var order = write.getRequest().getCreateOrder();
    var purchase = write.getRequest().getPurchaseHold();
    boolean isOrder = write.getRequest().hasCreateOrder();
    return write.getResult().hasOrderResult()
        && cart.eventId().equals(isOrder ? order.getEventId() : purchase.getEventId())
        && cart.buyer().equals(isOrder ? order.getBuyer() : purchase.getBuyer())
        && cart.id().equals(isOrder ? order.getPaymentReference() : purchase.getPaymentReference());
  }

  /**
   * Returns the orders with this payment of {@code buyer}, or of all buyers. The order that a
   * concurrent transfer creates is on a later page.
   */
  private List<Order> listPaidOrders(Optional<String> buyer) {
    List<Order> orders = new ArrayList<>();
    var request = ListOrdersRequest.newBuilder().setEventId(cart.eventId()).setLimit(PAGE_SIZE);
    buyer.ifPresent(request::setBuyer);
    do {
      Result<OrderPage> result = client.getInventory().listOrders(request.build());
      if (result.getReason().equals("event_not_found")) {
        break;
      }
      OrderPage page = result.getValueOrThrow();
      for (Order order : page.getOrdersList()) {
        if (order.getPaymentReference().equals(cart.id())) {
          orders.add(order);
        }
      }
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return orders;
  }

  /** An eviction or a {@code sunlog recover} expires a client id, and a restore invalidates it. */
  private static boolean hasSessionEnded(Result<?> result) {
    return Set.of("session_expired", "invalid_client_id").contains(result.getReason());
  }

  /** Returns the saved value of {@code step}, after executing and saving it if there is none. */
  private String executeOnce(String name, Step step) throws IOException {
    String key = cart.id() + "." + name;
    Optional<String> saved = store.findValue(key);
    if (saved.isPresent()) {
      return saved.get();
    }
    String value = step.execute();
    stepListener.accept(name + " " + value);
    value = store.saveIfAbsent(key, value);
    stepListener.accept("saved " + name);
    return value;
  }
}
