import io.sunlog.client.ChangeFeed;
import io.sunlog.client.SunlogClient;
import java.time.Duration;

/** Polls a change feed without a pause, and prints the time and next index when it is caught up. */
public final class FeedFreshness {
  public static void main(String[] arguments) throws Exception {
    try (SunlogClient client = SunlogClient.connect(arguments[0].split(","));
        ChangeFeed feed = client.openChangeFeed(1)) {
      while (true) {
        int entryCount = feed.pollEntries(Duration.ofMillis(20)).size();
        if (entryCount == 0 && feed.isCaughtUp()) {
          System.out.println("idle " + System.currentTimeMillis() + " " + feed.getNextIndex());
        }
      }
    }
  }
}
