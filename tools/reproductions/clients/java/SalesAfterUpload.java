import com.google.protobuf.ByteString;
import io.sunlog.api.v1.*;
import io.sunlog.client.*;
import java.time.Duration;
import java.util.List;

/**
 * After a line of input, appends a record and then sells two seats. Arguments: HTTP_ENDPOINT
 * CLIENT_ID SIZE_BYTES.
 */
public final class SalesAfterUpload {
  public static void main(String[] arguments) throws Exception {
    var options =
        new ClientOptions(List.of(arguments[0]))
            .setTransport(Transport.HTTP)
            .setConnectionsPerReplica(1);
    try (SunlogClient client = SunlogClient.connect(options)) {
      client.waitUntilReady(Duration.ofSeconds(15));
      var record =
          AppendRecordRequest.newBuilder()
              .setClientId(arguments[1])
              .setSequence(1)
              .setData(ByteString.copyFrom(new byte[Integer.parseInt(arguments[2])]));
      Request upload = Request.newBuilder().setAppendRecord(record).build();
      // An unpaired surrogate is refused locally, so this loads the classes without opening a
      // socket.
      var order = CreateOrderRequest.newBuilder().setEventId("e").setBuyer("\ud800").setCount(1);
      client.getInventory().createOrder(order.build());
      IO.println("ready");
      IO.readln();
      String outcomes = describeResult(client.getDefaultSession().executeRequest(upload).join());
      for (int count = 0; count < 2; count++) {
        outcomes +=
            " " + describeResult(client.getInventory().createOrder(order.setBuyer("ada").build()));
      }
      IO.println("result " + outcomes);
    }
  }

  static String describeResult(Result<?> result) {
    return result instanceof Result.Ok ? "ok" : result.getReason();
  }
}
