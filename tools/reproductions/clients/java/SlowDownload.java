import io.sunlog.api.v1.*;
import io.sunlog.client.*;
import java.time.Duration;
import java.util.*;

/**
 * Reads one large feed page beside small reads. Arguments: ENDPOINTS TRANSPORT READS_PER_SECOND.
 */
public final class SlowDownload {
  public static void main(String[] arguments) throws Exception {
    var options =
        new ClientOptions(List.of(arguments[0].split(",")))
            .setTransport(Transport.valueOf(arguments[1]))
            .setTimeout(Duration.ofSeconds(45));
    int readRate = Integer.parseInt(arguments[2]);
    try (SunlogClient client = SunlogClient.connect(options)) {
      client.waitUntilReady(Duration.ofSeconds(15));
      long startNanos = System.nanoTime();
      var page = client.getAsyncInventory().readLog(ReadLogRequest.newBuilder().setFrom(1).build());
      while (!page.isDone()) {
        if (readRate > 0) {
          client.getAsyncInventory().getSeat("e", 0);
        }
        Thread.sleep(readRate > 0 ? 1000 / readRate : 10);
      }
      Result<?> result = page.join();
      System.out.println(
          "result "
              + (result instanceof Result.Ok ? "ok" : result.getReason())
              + " after "
              + (System.nanoTime() - startNanos) / 1_000_000
              + " ms "
              + result.response().getMessage());
    }
  }
}
