import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends five bursts of orders with default client options. Arguments: the endpoint and the burst
 * size. For each burst it prints "FAILED_COUNT SLOW_COUNT MAX_LATENCY_MS"; slow is over 2 s.
 */
public final class OrderBursts {
  private record Sample(boolean ok, long latencyMillis) {}

  public static void main(String[] arguments) throws Exception {
    try (SunlogClient client = SunlogClient.connect(arguments[0])) {
      client.waitUntilReady(Duration.ofSeconds(20));
      sendOrder(client, -1).join();
      for (int burst = 0; burst < 5; burst++) {
        Thread.sleep(2500);
        List<Sample> samples =
            IntStream.range(0, Integer.parseInt(arguments[1]))
                .mapToObj(number -> sendOrder(client, number))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
        System.out.printf(
            "%d %d %d%n",
            samples.stream().filter(sample -> !sample.ok()).count(),
            samples.stream().filter(sample -> sample.latencyMillis() > 2000).count(),
            samples.stream().mapToLong(Sample::latencyMillis).max().orElseThrow());
      }
    }
  }

  private static CompletableFuture<Sample> sendOrder(SunlogClient client, int number) {
    long startNanos = System.nanoTime();
    return client
        .getAsyncInventory()
        .createOrder(
            CreateOrderRequest.newBuilder()
                .setEventId("gig")
                .setBuyer("buyer-" + number)
                .setCount(1)
                .build())
        .thenApply(
            result ->
                new Sample(
                    result instanceof Result.Ok, (System.nanoTime() - startNanos) / 1_000_000));
  }
}
