package io.sunlog.examples.checkout;

import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.ExchangeResult;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.RefundResult;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.client.Inventory;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.examples.checkout.SalesExport.Ticket;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Sells out the {@link Arena} through concurrent checkouts, changes an order, and reconciles. */
public final class ArenaSale {
  private static final int CONCURRENT_CHECKOUTS = 64;
  private static final List<Integer> PARTY_SIZES = List.of(2, 4, 6, 3, 8, 4, 5, 2);

  private final SunlogClient client;
  private final Inventory inventory;
  private final String eventId;
  private final Path directory;
  private final PrintStream output;
  private final AtomicInteger checkoutCount = new AtomicInteger();

  ArenaSale(SunlogClient client, String eventId, Path directory, PrintStream output) {
    this.client = client;
    this.inventory = client.getInventory();
    this.eventId = eventId;
    this.directory = directory;
    this.output = output;
  }

  public static void main(String[] arguments) throws Exception {
    CheckoutMain.requireDecodedArguments(arguments);
    if (arguments.length != 3 || Files.exists(Path.of(arguments[1]))) {
      System.err.println("usage: ArenaSale ENDPOINTS NEW_DIRECTORY NEW_EVENT");
      System.exit(2);
    }
    try (SunlogClient client = SunlogClient.connect(CheckoutMain.createOptions(arguments[0]))) {
      new ArenaSale(client, arguments[2], Path.of(arguments[1]), System.out).runSale();
    }
  }

  /** Throws {@link IllegalStateException} if the cache or the export differs from the cluster. */
  void runSale() throws IOException, InterruptedException, ExecutionException {
    long creationIndex = Arena.openSale(inventory, eventId);
    printCounts("on sale");
    sellTier("P1");
    var abandoned =
        CreateHoldRequest.newBuilder()
            .setEventId(eventId)
            .setBuyer("absent")
            .setCount(4)
            .setTtlS(1);
    inventory.createHold(abandoned.setCategory("standing").build()).getValueOrThrow();
    try (SeatCache cache = new SeatCache(client, eventId)) {
      printCounts("cache loaded");
      sellTier("P2");
      sellTier("P3");
      waitUntilHoldsExpire();
      sellTier("standing");
      printCounts("sold out");
      changeOrder();
      Result<SeatRange> seats = inventory.getSeatRange(eventId, 0, 100_000);
      int entryCount = cache.applyChanges(seats.getIndex());
      requireEqual("the cache", cache.getStates(), seats.getValueOrThrow().getStates());
      output.printf("cache: equal to the cluster after 1 load and %d feed entries%n", entryCount);
      exportSales(creationIndex, seats.getIndex());
    }
  }

  private void sellTier(String tier) throws InterruptedException, ExecutionException {

    Callable<Integer> seller = () -> runCheckouts(tier);
    ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_CHECKOUTS);
    try {
      int orderCount = 0;
      for (Future<Integer> orders :
          executor.invokeAll(Collections.nCopies(CONCURRENT_CHECKOUTS, seller))) {
        orderCount += orders.get();
      }
      output.printf("%s: %d orders%n", tier, orderCount);
    } finally {
      executor.shutdown();
    }
  }

  /** Sells to ever smaller parties until the tier is sold out. Returns the number of orders. */
  private int runCheckouts(String tier) throws IOException {
    var store = new Store(directory.resolve("checkouts"));
    var payments = new PaymentProvider(new Store(directory.resolve("payments")));
    int orderCount = 0;
    int maxSize = Collections.max(PARTY_SIZES);
    while (maxSize > 0) {
      int number = checkoutCount.incrementAndGet();
      int size = Math.min(maxSize, PARTY_SIZES.get(number % PARTY_SIZES.size()));
      String card = number % 25 == 0 ? "declined" : "visa";
      var cart = new Checkout.Cart("c" + number, eventId, "buyer-" + number, size, tier, card);
      String result = new Checkout(client, store, payments, cart, step -> {}).completeCheckout();
      if (result.equals("failed: seat_unavailable")) {
        maxSize = size - 1;
      } else if (!result.startsWith("failed")) {
        orderCount++;
      } else if (!result.equals("failed: card_declined")) {
        throw new IllegalStateException("checkout " + cart.id() + " " + result);
      }
    }
    return orderCount;
  }

  /** Refunds one seat of a party, and moves the others to the row that the cameras have left. */
  private void changeOrder() {
    Order order =
        listOrders("").getOrdersList().stream()
            .filter(candidate -> candidate.getSeatsCount() == 4)
            .findFirst()
            .orElseThrow();
    String orderId = order.getOrderId();
    RefundResult refund =
        inventory
            .refundSeats(eventId, orderId, order.getBuyer(), List.of(order.getSeats(3)))
            .getValueOrThrow();
    output.printf(
        "refund: order %s returned %s and keeps %s%n",
        orderId, refund.getSeatsList(), refund.getRemainingSeatsList());
    Arena.unblockCameraRow(inventory, eventId);
    var request =
        ExchangeSeatsRequest.newBuilder()
            .setEventId(eventId)
            .setOrderId(orderId)
            .setBuyer(order.getBuyer())
            .setCount(3)
            .setCategory("P1");
    ExchangeResult exchange = inventory.exchangeSeats(request.build()).getValueOrThrow();
    output.printf(
        "exchange: order %s moved from %s to %s%n",
        orderId, exchange.getFreedSeatsList(), exchange.getSoldSeatsList());
  }

  private void exportSales(long firstIndex, long lastIndex)
      throws IOException, InterruptedException {
    SalesExport export = new SalesExport();
    export.readFeed(client, eventId, firstIndex, lastIndex);
    Path file = directory.resolve("sales.csv");
    export.writeFile(file);
    Map<Ticket, Integer> tickets = new HashMap<>();
    String pageToken = "";
    do {
      OrderPage page = listOrders(pageToken);
      for (Order order : page.getOrdersList()) {
        for (int seat : order.getSeatsList()) {
          tickets.put(new Ticket(order.getOrderId(), order.getPaymentReference(), seat), 1);
        }
      }
      pageToken = page.getNextPageToken();
    } while (!pageToken.isEmpty());
    requireEqual("the export", export.getQuantities(), tickets);
    output.printf(
        "export: %s sums to the %d tickets of the cluster's orders%n", file, tickets.size());
  }

  private OrderPage listOrders(String pageToken) {
    var request = ListOrdersRequest.newBuilder().setEventId(eventId).setLimit(1000);
    return inventory.listOrders(request.setPageToken(pageToken).build()).getValueOrThrow();
  }

  private void waitUntilHoldsExpire() throws InterruptedException {
    while (inventory.getEvent(eventId).getValueOrThrow().getHeld() > 0) {
      Thread.sleep(100);
    }
  }

  private void printCounts(String stage) {
    EventSummary event = inventory.getEvent(eventId).getValueOrThrow();
    output.printf(
        "%s: %d seats, %d free, %d held, %d sold, %d blocked%n",
        stage,
        event.getSeats(),
        event.getFree(),
        event.getHeld(),
        event.getSold(),
        event.getBlocked());
  }

  private static void requireEqual(String name, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new IllegalStateException(name + " differs from the cluster");
    }
  }
}
