import com.google.protobuf.ByteString;
import io.sunlog.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Arguments: ENDPOINTS TRANSPORT POOL_SIZE WRITES_PER_SECOND. Each input line prints and resets the
 * outcome counts.
 */
public final class SteadyWrites {
  public static void main(String[] arguments) throws Exception {
    var options =
        new ClientOptions(List.of(arguments[0].split(",")))
            .setTransport(Transport.valueOf(arguments[1]));
    if (!arguments[2].equals("0")) options.setConnectionsPerReplica(Integer.parseInt(arguments[2]));
    var client = SunlogClient.connect(options);
    client.waitUntilReady(Duration.ofSeconds(30));
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    Runnable sendWrite =
        () ->
            client
                .getAsyncInventory()
                .appendRecord(ByteString.copyFromUtf8("x"))
                .thenAccept(
                    result ->
                        counts.merge(
                            result instanceof Result.Ok ? "ok" : result.getReason(),
                            1,
                            Integer::sum));
    Executors.newSingleThreadScheduledExecutor()
        .scheduleAtFixedRate(
            sendWrite, 0, 1_000_000 / Integer.parseInt(arguments[3]), TimeUnit.MICROSECONDS);
    IO.println("ready");
    while (IO.readln() != null) {
      var text = new StringJoiner(", ", "outcomes {", "}");
      counts.keySet().forEach(key -> text.add("\"" + key + "\": " + counts.remove(key)));
      IO.println(text);
    }
  }
}
