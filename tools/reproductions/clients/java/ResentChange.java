import io.sunlog.api.v1.*;
import io.sunlog.client.*;
import java.time.Duration;
import java.util.List;

/**
 * Pauses the controller and announces a sale, then resends both. Each step waits for a line.
 * Argument: HTTP_ENDPOINT.
 */
public final class ResentChange {
  public static void main(String[] arguments) throws Exception {
    try (SunlogClient client =
        SunlogClient.connect(
            new ClientOptions(List.of(arguments[0])).setTransport(Transport.HTTP))) {
      client.waitUntilReady(Duration.ofSeconds(15));
      IO.println("ready");
      IO.readln();
      var futures =
          List.of(
              client.getAdmin().setPolicy(SetPolicyRequest.newBuilder().setPaused(true).build()),
              client.getAdmin().announceSale("east", Duration.ofSeconds(600)));
      IO.println("first " + futures.stream().map(future -> future.join().getReason()).toList());
      IO.readln();
      for (var future : futures) {
        Result<?> result =
            client.getDefaultSession().resendWrite((Result.Unknown<?>) future.join()).join();
        IO.println("resend " + (result instanceof Result.Ok ? "ok" : result.getReason()));
      }
    }
  }
}
