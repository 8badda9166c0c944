import io.sunlog.api.v1.*;
import io.sunlog.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Applications of the Java client. Arguments: CASE ENDPOINTS [CASE_ARGUMENT]... */
public final class ClientCases {
  public static void main(String[] arguments) throws Exception {
    ClientOptions options;
    try {
      options = new ClientOptions(List.of(arguments[1].split(",")));
    } catch (IllegalArgumentException invalidEndpoint) {
      IO.println("before refused");
      return;
    }
    switch (arguments[0]) {
      case "endpoint_status" -> readAfterEndpointStatuses(options);
      case "http_rounds" ->
          runHttpRounds(options, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      case "burst" -> sendBurst(options, arguments[2], Integer.parseInt(arguments[3]));
      default -> throw new IllegalArgumentException("unknown case " + arguments[0]);
    }
    System.exit(0);
  }

  /** Requests each endpoint's status, as a health page does, and then reads the event list. */
  private static void readAfterEndpointStatuses(ClientOptions options) throws Exception {
    SunlogClient client = SunlogClient.connect(options.setTimeout(Duration.ofSeconds(3)));
    client.waitUntilReady(Duration.ofSeconds(30));
    var request = ListEventsRequest.getDefaultInstance();
    IO.println("before " + describeResult(client.getInventory().listEvents(request)));
    for (Endpoint endpoint : client.getEndpoints()) {
      IO.println("status " + endpoint + " " + awaitResult(client.getAdmin().getStatus(endpoint)));
    }
    IO.println("after " + awaitResult(client.getAsyncInventory().listEvents(request)));
  }

  /** Sends writeCount concurrent writes for each input line. A poolSize of 0 keeps the default. */
  private static void runHttpRounds(ClientOptions options, int poolSize, int writeCount)
      throws Exception {
    options.setTransport(Transport.HTTP);
    SunlogClient client =
        SunlogClient.connect(poolSize == 0 ? options : options.setConnectionsPerReplica(poolSize));
    client.waitUntilReady(Duration.ofSeconds(30));
    client.getDefaultSession().acquireClientId().join();
    IO.println("ready");
    Request write =
        Request.newBuilder().setAppendRecord(AppendRecordRequest.getDefaultInstance()).build();
    while (IO.readln() != null) {
      List<CompletableFuture<Result<Response>>> futures = new ArrayList<>();
      for (int index = 0; index < writeCount; index++) {
        futures.add(client.getDefaultSession().executeRequest(write));
      }
      IO.println("round " + countResults(futures));
    }
  }

  /** Prepares the event "e", waits for an input line, and submits writeCount writes of one kind. */
  private static void sendBurst(ClientOptions options, String kind, int writeCount)
      throws Exception {
    SunlogClient client = SunlogClient.connect(options);
    Inventory inventory = client.getInventory();
    var event = CreateEventRequest.newBuilder().setEventId("e");
    int sectionCount = kind.endsWith("_control") ? 1 : 4000;
    for (int index = 0; index < sectionCount; index++) {
      event.addSectionsBuilder().setName("s" + index).setSeats(2500);
    }
    inventory.createEvent(event.build()).getValueOrThrow();
    var write = Request.newBuilder();
    if (kind.startsWith("unblock")) {
      write.getUnblockSeatsBuilder().setEventId("e").setCount(2500 * sectionCount);
    } else if (kind.startsWith("add_sections")) {
      write
          .getAddSectionsBuilder()
          .setEventId("e")
          .addSectionsBuilder()
          .setName("s" + (sectionCount - 1))
          .setSeats(1);
    } else {
      var hold = CreateHoldRequest.newBuilder().setEventId("e").setBuyer("agency").setCount(1000);
      String holdId = inventory.createHold(hold.build()).getValueOrThrow().getHoldId();
      if (kind.startsWith("extend")) {
        write.getExtendHoldBuilder().setEventId("e").setBuyer("agency").setHoldId(holdId);
      } else {
        inventory.releaseHold("e", holdId, "agency").getValueOrThrow();
        var order =
            CreateOrderRequest.newBuilder()
                .setEventId("e")
                .setBuyer("agency")
                .setCount(1000)
                .build();
        List<CompletableFuture<Result<OrderResult>>> orders = new ArrayList<>();
        for (int index = 0; index < Math.min(1000, sectionCount); index++) {
          orders.add(client.getAsyncInventory().createOrder(order));
        }
        orders.forEach(future -> future.join().getValueOrThrow());
        write.getPurchaseHoldBuilder().setEventId("e").setBuyer("agency").setHoldId(holdId);
      }
    }
    List<Session> sessions = new ArrayList<>();
    for (int index = 0; index < writeCount; index += 1000) {
      sessions.add(client.createSession());
      sessions.getLast().acquireClientId().join().getValueOrThrow();
    }
    IO.println("ready");
    IO.readln();
    List<CompletableFuture<Result<Response>>> futures = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      futures.add(sessions.get(index / 1000).executeRequest(write.build()));
    }
    IO.println("results " + countResults(futures));
  }

  private static Map<String, Integer> countResults(
      List<CompletableFuture<Result<Response>>> futures) {
    Map<String, Integer> counts = new TreeMap<>();
    futures.forEach(future -> counts.merge(describeResult(future.join()), 1, Integer::sum));
    return counts;
  }

  private static String awaitResult(CompletableFuture<? extends Result<?>> future)
      throws Exception {
    try {
      return describeResult(future.get(20, TimeUnit.SECONDS));
    } catch (TimeoutException e) {
      return "no result after 20 s";
    }
  }

  private static String describeResult(Result<?> result) {
    return (result.getClass().getSimpleName() + " " + result.getReason()).strip();
  }
}
