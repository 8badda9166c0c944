import io.grpc.*;
import io.sunlog.api.v1.*;
import java.util.*;

/**
 * Arguments: ENDPOINT COUNT PAUSE_MS. Reads the first page of a StreamLog call and cancels it,
 * COUNT times.
 */
public final class SequentialStreams {
  public static void main(String[] arguments) throws Exception {
    var channel = ManagedChannelBuilder.forTarget(arguments[0]).usePlaintext().build();
    Map<String, Integer> counts = new TreeMap<>();
    for (int number = 0; number < Integer.parseInt(arguments[1]); number++) {
      try (var context = Context.current().withCancellation()) {
        var request = ReadLogRequest.newBuilder().setEvent("event-" + number).build();
        Response page =
            context.call(() -> SunlogGrpc.newBlockingStub(channel).streamLog(request).next());
        counts.merge(page.getReason().isEmpty() ? "ok" : page.getMessage(), 1, Integer::sum);
      }
      Thread.sleep(Long.parseLong(arguments[2]));
    }
    IO.println("outcomes " + counts);
  }
}
