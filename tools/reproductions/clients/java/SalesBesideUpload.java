import io.sunlog.api.v1.*;
import io.sunlog.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Sells 20 seats a second beside one large CreateEvent. Arguments: ENDPOINTS TRANSPORT
 * CONNECTION_COUNT EVENT.
 */
public final class SalesBesideUpload {
  public static void main(String[] arguments) throws Exception {
    var section = Section.newBuilder().setName("floor");
    for (int rowIndex = 0; rowIndex < 24_000; rowIndex++) {
      section.addRowsBuilder().setName("row " + rowIndex).setSeats(20).setCategory("standard");
    }
    var request =
        CreateEventRequest.newBuilder()
            .setEventId(arguments[3])
            .addSections(section)
            .addCategories(Category.newBuilder().setName("standard"))
            .build();
    var options =
        new ClientOptions(List.of(arguments[0].split(",")))
            .setTransport(Transport.valueOf(arguments[1]))
            .setConnectionsPerReplica(Integer.parseInt(arguments[2]));
    try (SunlogClient client = SunlogClient.connect(options)) {
      client.waitUntilReady(Duration.ofSeconds(15));
      var order =
          CreateOrderRequest.newBuilder().setEventId("e").setBuyer("ada").setCount(1).build();
      for (int count = 0; count < 20; count++) {
        client.getInventory().createOrder(order).getValueOrThrow();
      }
      long startNanos = System.nanoTime();
      var upload =
          client
              .getAsyncInventory()
              .createEvent(request)
              .thenApply(
                  result ->
                      describeResult(result)
                          + " after "
                          + (System.nanoTime() - startNanos) / 1_000_000
                          + " ms");
      Map<String, Integer> outcomes = new ConcurrentHashMap<>();
      AtomicLong maxMillis = new AtomicLong();
      List<CompletableFuture<?>> sales = new ArrayList<>();
      for (int count = 0; count < 100; count++) {
        long saleNanos = System.nanoTime();
        sales.add(
            client
                .getAsyncInventory()
                .createOrder(order)
                .thenAccept(
                    result -> {
                      outcomes.merge(describeResult(result), 1, Integer::sum);
                      maxMillis.accumulateAndGet(
                          (System.nanoTime() - saleNanos) / 1_000_000, Math::max);
                    }));
        Thread.sleep(50);
      }
      sales.forEach(CompletableFuture::join);
      System.out.println(
          "result "
              + maxMillis
              + " ms for the slowest sale, "
              + outcomes
              + "; upload of "
              + request.getSerializedSize()
              + " bytes: "
              + upload.join());
    }
  }

  static String describeResult(Result<?> result) {
    return result instanceof Result.Ok ? "ok" : result.getReason();
  }
}
