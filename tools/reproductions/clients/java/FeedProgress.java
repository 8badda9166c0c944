import io.sunlog.client.ChangeFeed;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import java.time.Duration;

/** Polls a change feed for 40 s, and prints the number of entries that it returned. */
public final class FeedProgress {
  public static void main(String[] arguments) throws Exception {
    try (SunlogClient client = SunlogClient.connect(arguments[0].split(","));
        ChangeFeed feed = client.openChangeFeed(1)) {
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(40).toNanos();
      int entryCount = 0;
      while (System.nanoTime() - deadlineNanos < 0) {
        try {
          entryCount += feed.pollEntries(Duration.ofSeconds(1)).size();
        } catch (SunlogException failure) {
          System.out.println("failure " + failure.getMessage());
        }
      }
      System.out.println("entries " + entryCount);
    }
  }
}
