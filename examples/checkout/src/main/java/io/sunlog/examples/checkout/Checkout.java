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
   * Returns the order id; "failed: " and a reason; or "missing: " and the id of an order that no
   * longer exists, and whose charge stays because the feed cannot show that a refund is due.
   */
  String completeCheckout() throws IOException {
    requireSameEventAndBuyer();
    // A saved result does not skip buySeats, because the cluster may have lost its order since.
    String result = buySeats();
    boolean purchased = !result.startsWith(FAILED) && !result.startsWith(MISSING);
    executeOnce("result", () -> result);
    List<String> savedResults = readSavedResults();
    // After a restore, another session can purchase the hold again, under a new order id.
    if (purchased && !result.equals(savedResults.get(savedResults.size() - 1))) {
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

  /** An order id is "o" and the log index of its purchase. */
  private static long parseIndex(String orderId) {
    return Long.parseLong(orderId.substring(1).split("-", 2)[0]);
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
    // A second restore, from a newer backup, can contain the order that the first one lost.
    Optional<String> orderId = findOrderId();
    if (orderId.isPresent()) {
      client
          .getInventory()
          .refundOrder(cart.eventId(), orderId.get(), cart.buyer())
          .getValueOrThrow();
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
      Optional<String> orderId = findOrderId();
      return orderId.isPresent() ? orderId.get() : classifyAbsentOrder(FAILED + order.getReason());
    }
    if (order instanceof Result.Rejected) {
      // Another session, such as a payment webhook's, may have purchased the hold for this payment.
      Order existing = order.response().getOrder();
      return existing.getPaymentReference().equals(cart.id())
          ? existing.getOrderId()
          : FAILED + order.getReason();
    }
    // Any other unknown outcome throws. A refund would be wrong: the purchase may still commit.
    return order.getValueOrThrow().getOrderId();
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
      return classifyLostOrder(orderId, failure);
    }
    boolean isCompacted = result.getReason().equals("log_compacted");
    return !isCompacted && result.getValueOrThrow().getEntriesCount() > 0
        ? orderId
        : MISSING + orderId;
  }

  /**
   * Searches the feed after {@code lostOrderId} for another session's purchase with this buyer and
   * payment, which it has even if the shop has removed that order. Returns {@code failure} only if
   * the feed has every entry since the loss.
   */
  private String classifyLostOrder(String lostOrderId, String failure) {
    var request =
        ReadLogRequest.newBuilder()
            .setFeedVersion(FeedEntries.LATEST_VERSION)
            .setEvent(cart.eventId())
            .setFrom(parseIndex(lostOrderId));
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
            return write.getResult().getOrderResult().getOrderId();
          }
        }
      }
      request.setFrom(page.getNextIndex());
    }
    return isComplete ? failure : MISSING + lostOrderId;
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

  private Optional<String> findOrderId() {
    var request = ListOrdersRequest.newBuilder().setEventId(cart.eventId()).setBuyer(cart.buyer());
    do {
      Result<OrderPage> result = client.getInventory().listOrders(request.build());
      if (result.getReason().equals("event_not_found")) {
        break;
      }
      OrderPage page = result.getValueOrThrow();
      for (Order order : page.getOrdersList()) {
        if (order.getPaymentReference().equals(cart.id())) {
          return Optional.of(order.getOrderId());
        }
      }
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return Optional.empty();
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
