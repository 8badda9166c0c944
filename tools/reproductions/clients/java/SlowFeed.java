import io.sunlog.client.*;
import java.time.Duration;
import java.util.List;

/** Polls the feed at one index for 100 s. Arguments: ENDPOINTS TRANSPORT INDEX. */
public final class SlowFeed {
  public static void main(String[] arguments) throws Exception {
    var options =
        new ClientOptions(List.of(arguments[0].split(",")))
            .setTransport(Transport.valueOf(arguments[1]))
            .setTimeout(Duration.ofSeconds(60));
    long index = Long.parseLong(arguments[2]);
    try (SunlogClient client = SunlogClient.connect(options);
        ChangeFeed feed = client.openChangeFeed(index)) {
      long startNanos = System.nanoTime();
      while (feed.getNextIndex() == index && System.nanoTime() - startNanos < 100_000_000_000L) {
        feed.pollEntries(Duration.ofSeconds(1));
      }
      IO.println(
          "result "
              + (feed.getNextIndex() > index ? "advanced" : "stalled")
              + " after "
              + (System.nanoTime() - startNanos) / 1_000_000
              + " ms");
    }
  }
}
