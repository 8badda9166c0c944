import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.Row;
import io.sunlog.api.v1.Section;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import java.time.Duration;
import java.util.List;

/**
 * Creates an event with 20,000 seat labels of 16 bytes, and prints the result. Arguments:
 * GRPC_ENDPOINTS TRANSPORT
 */
public final class LargeUpload {
  public static void main(String[] arguments) throws Exception {
    var section = Section.newBuilder().setName("floor");
    for (int rowIndex = 0; rowIndex < 40; rowIndex++) {
      Row.Builder row = section.addRowsBuilder().setName("r" + rowIndex).setSeats(500);
      for (int seat = 0; seat < 500; seat++) {
        row.addLabels("s%015d".formatted(seat));
      }
    }
    var request = CreateEventRequest.newBuilder().setEventId(arguments[1]).addSections(section);
    var options =
        new ClientOptions(List.of(arguments[0].split(",")))
            .setTransport(Transport.valueOf(arguments[1]))
            .setTimeout(Duration.ofSeconds(40));
    try (SunlogClient client = SunlogClient.connect(options)) {
      client.waitUntilReady(Duration.ofSeconds(15));
      Result<?> result = client.getInventory().createEvent(request.build());
      IO.println("result " + (result instanceof Result.Ok ? "ok" : result.getReason()));
    }
  }
}
