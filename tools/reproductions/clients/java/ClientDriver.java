import io.sunlog.api.v1.*;
import io.sunlog.client.*;
import io.sunlog.client.Result;
import java.time.Duration;
import java.util.List;

/**
 * Arguments: ENDPOINTS TRANSPORT. Input: "create EVENT_ID ROW_COUNT" (9 kB a row), or "feed
 * SECONDS".
 */
public final class ClientDriver {
  public static void main(String[] arguments) throws Exception {
    var options =
        new ClientOptions(List.of(arguments[0].split(",")))
            .setTransport(Transport.valueOf(arguments[1]))
            .setTimeout(Duration.ofSeconds(Integer.getInteger("timeout", 15)));
    try (SunlogClient client = SunlogClient.connect(options)) {
      client.waitUntilReady(Duration.ofSeconds(30));
      IO.println("ready");
      for (String line; (line = IO.readln()) != null; ) {
        String[] words = line.split(" ");
        if (words[0].equals("feed")) {
          pollFeed(client, Integer.parseInt(words[1]));
          continue;
        }
        var section = Section.newBuilder().setName("floor");
        for (int rowIndex = 0; rowIndex < Integer.parseInt(words[2]); rowIndex++) {
          Row.Builder row = section.addRowsBuilder().setName("r" + rowIndex).setSeats(500);
          for (int seat = 0; seat < 500; seat++) row.addLabels("s%015d".formatted(seat));
        }
        var request =
            CreateEventRequest.newBuilder().setEventId(words[1]).addSections(section).build();
        long startNanos = System.nanoTime();
        IO.println("sending");
        Result<?> result = client.getInventory().createEvent(request);
        IO.println(
            "result "
                + (result instanceof Result.Ok ? "ok" : result.getReason())
                + " "
                + (System.nanoTime() - startNanos) / 1_000_000);
      }
    }
  }

  static void pollFeed(SunlogClient client, int durationSeconds) throws Exception {
    long startNanos = System.nanoTime();
    int entryCount = 0, failureCount = 0;
    try (ChangeFeed feed = client.openChangeFeed(1)) {
      while (System.nanoTime() - startNanos < durationSeconds * 1_000_000_000L) {
        String event = "";
        try {
          int count = feed.pollEntries(Duration.ofSeconds(1)).size();
          if (count > 0 && entryCount == 0) event = "page " + count;
          entryCount += count;
        } catch (SunlogException failure) {
          if (failureCount++ == 0) event = "failure " + failure.getMessage();
        }
        if (!event.isEmpty())
          IO.println(event + " at ms " + (System.nanoTime() - startNanos) / 1_000_000);
      }
    }
    IO.println("entries " + entryCount + " " + failureCount);
  }
}
