package io.sunlog.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.CheckInRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.ListAccessCodesRequest;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.ReleaseHoldRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.SetAccessCodesRequest;
import io.sunlog.api.v1.SetChannelRequest;
import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.api.v1.TransferOrderRequest;
import io.sunlog.api.v1.UnblockSeatsRequest;
import io.sunlog.api.v1.UpdateEventRequest;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Inventory;
import io.sunlog.client.Result;
import io.sunlog.client.SeatDirectory;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.SunlogServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks, against a real replica, that every transport yields the stream's responses. */
@Timeout(120)
class ClientTransportsTest {
  private static final String BUYER = "Zoë & co/+";

  private final List<SunlogClient> clients = new ArrayList<>();
  private SunlogServer server;
  private int grpcPort;
  private int httpPort;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    var addresses = LoopbackAddresses.findUnusedAddresses(3);
    int peerPort = addresses.get(0).getPort();
    grpcPort = addresses.get(1).getPort();
    httpPort = addresses.get(2).getPort();
    String configuration =
        """
        cluster_id: test
        replica_id: a-1
        data_directory: '%s'
        listen: {peer: "127.0.0.1:%d", grpc: "127.0.0.1:%d", http: "127.0.0.1:%d"}
        replicas: [{id: a-1, region: a, peer: "127.0.0.1:%2$d"}]
        settings: {leases: true}
        """
            .formatted(directory.resolve("data"), peerPort, grpcPort, httpPort);
    Path file = Files.writeString(directory.resolve("replica.yaml"), configuration);
    server = SunlogServer.start(ServerConfiguration.load(file));
  }

  @AfterEach
  void stopServer() {
    clients.forEach(SunlogClient::close);
    server.close();
  }

  private SunlogClient connectClient(Transport transport) {
    String address = "127.0.0.1:" + (transport == Transport.HTTP ? httpPort : grpcPort);
    clients.add(SunlogClient.connect(new ClientOptions(List.of(address)).setTransport(transport)));
    return clients.getLast();
  }

  @ParameterizedTest
  @EnumSource
  void readsUseALeaseOnceAClockTokenIsOldEnough(Transport transport) throws InterruptedException {
    SunlogClient client = connectClient(transport);
    var pin = SetPolicyRequest.newBuilder().setReadStrategy("lease").build();
    client.getAdmin().setPolicy(pin).join().getValueOrThrow();

    String strategy = "";
    for (int attempt = 0; attempt < 600 && !strategy.equals("lease"); attempt++) {
      Thread.sleep(50);
      strategy = client.getInventory().getSeat("e", 0).response().getReadStrategy();
    }

    assertThat(strategy).isEqualTo("lease");
  }

  @ParameterizedTest
  @EnumSource(names = {"GRPC", "HTTP"})
  void yieldsTheSameResponsesAsTheStream(Transport transport) throws InterruptedException {
    SunlogClient client = connectClient(transport);
    SunlogClient reference = connectClient(Transport.STREAM);
    List<Result<?>> results = new ArrayList<>();

    runInventoryOperations(
        client.getInventory(),
        result -> {
          // A resent write returns its first result, and no write separates the two reads.
          var repeated = reference.getDefaultSession().executeRequest(result.request()).join();
          assertThat(removeRemainingTime(removeIdAndIndex(result)))
              .isEqualTo(removeRemainingTime(removeIdAndIndex(repeated)));
          int remainingSeconds = getRemainingSeconds(result.response());
          assertThat(getRemainingSeconds(repeated.response()))
              .isBetween(remainingSeconds / 2, remainingSeconds);
          results.add(result);
        });

    assertThat(results).filteredOn(Result.Rejected.class::isInstance).hasSize(3);
    assertThat(results).filteredOn(Result.Invalid.class::isInstance).hasSize(1);
    assertThat(results).noneMatch(Result.Unknown.class::isInstance);
    var pause = SetPolicyRequest.newBuilder().setPaused(true).build();
    client.getAdmin().setPolicy(pause).join().getValueOrThrow();
    assertThat(client.getAdmin().explainController().join().getValueOrThrow().getText())
        .isNotEmpty();
    long lastIndex = results.stream().mapToLong(Result::getIndex).max().orElseThrow() + 1;
    assertThat(readEntries(client, lastIndex)).isEqualTo(readEntries(reference, lastIndex));
  }

  private static void runInventoryOperations(Inventory inventory, Consumer<Result<?>> check) {
    var section = Section.newBuilder().setName("floor").setSeats(20);
    check.accept(
        inventory.createEvent(
            CreateEventRequest.newBuilder().setEventId("e").addSections(section).build()));
    check.accept(inventory.closeEvent("e"));
    check.accept(inventory.openEvent("e"));
    var holdRequest = CreateHoldRequest.newBuilder().setEventId("e").setBuyer(BUYER).setCount(2);
    var hold = inventory.createHold(holdRequest.build());
    String holdId = hold.getValueOrThrow().getHoldId();
    check.accept(hold);
    check.accept(inventory.extendHold("e", holdId, BUYER, 900));
    check.accept(inventory.getHold("e", holdId));
    check.accept(
        inventory.listHolds(ListHoldsRequest.newBuilder().setEventId("e").setBuyer(BUYER).build()));
    var purchase = PurchaseHoldRequest.newBuilder().setEventId("e").setBuyer(BUYER);
    var order = inventory.purchaseHold(purchase.setHoldId(holdId).build());
    String orderId = order.getValueOrThrow().getOrderId();
    check.accept(order);
    check.accept(inventory.purchaseHold(purchase.build()));
    runPresaleOperations(inventory, check);
    runBoxOfficeOperations(inventory, orderId, check);
    check.accept(inventory.getOrder("e", orderId));
    check.accept(
        inventory.listOrders(
            ListOrdersRequest.newBuilder().setEventId("e").setBuyer(BUYER).build()));
    check.accept(inventory.getSeat("e", 0));
    check.accept(inventory.getSeatRange("e", 0, 5));
    check.accept(inventory.getEvent("e"));
    check.accept(inventory.listEvents(ListEventsRequest.getDefaultInstance()));
    check.accept(inventory.refundOrder("e", orderId, BUYER));
    check.accept(inventory.releaseHold("e", holdId, BUYER));
    check.accept(inventory.getEvent("absent"));
    check.accept(inventory.getSeat("e", -1));
    check.accept(inventory.deleteEvent("e"));
    check.accept(inventory.appendRecord(ByteString.copyFromUtf8("record")));
  }

  private static void runPresaleOperations(Inventory inventory, Consumer<Result<?>> check) {
    var channel =
        SetChannelRequest.newBuilder().setEventId("e").setName("fans").setFrom(16).setCount(4);
    check.accept(inventory.setChannel(channel.setPresale(true).setCodeRequired(false).build()));
    var codes =
        SetAccessCodesRequest.newBuilder().setEventId("e").setChannel("fans").addCodes(BUYER);
    check.accept(inventory.setAccessCodes(codes.setMaxUses(2).build()));
    var order =
        inventory.createOrder(
            CreateOrderRequest.newBuilder()
                .setEventId("e")
                .setBuyer(BUYER)
                .setCount(2)
                .setAccessCode(BUYER)
                .build());
    check.accept(order);
    var transfer =
        TransferOrderRequest.newBuilder().setEventId("e").setBuyer(BUYER).setToBuyer("bob");
    var moved =
        inventory.transferOrder(transfer.setOrderId(order.getValueOrThrow().getOrderId()).build());
    check.accept(moved);
    String orderId = moved.getValueOrThrow().getOrderId();
    var checkIn = CheckInRequest.newBuilder().setEventId("e").setOrderId(orderId).setGate("north");
    check.accept(
        inventory.checkInSeats(checkIn.setSeats(SeatList.newBuilder().addNumbers(17)).build()));
    check.accept(inventory.getOrder("e", orderId));
    check.accept(inventory.getSeat("e", 17));
    check.accept(inventory.listChannels("e"));
    check.accept(
        inventory.listAccessCodes(
            ListAccessCodesRequest.newBuilder().setEventId("e").setCode(BUYER).build()));
    check.accept(
        inventory.getSeatRange(
            GetSeatRangeRequest.newBuilder().setEventId("e").setChannel("fans").build()));
    check.accept(inventory.refundOrder("e", orderId, "bob"));
  }

  private static void runBoxOfficeOperations(
      Inventory inventory, String orderId, Consumer<Result<?>> check) {
    var addition = AddSectionsRequest.newBuilder().setEventId("e");
    addition.addCategoriesBuilder().setName("box").setRestricted(true);
    addition
        .addSectionsBuilder()
        .setName("left")
        .setCategory("box")
        .addRowsBuilder()
        .setName("A")
        .setSeats(5)
        .addAislesAfter(1)
        .setFirstNumber(9)
        .setNumberStep(-2);
    check.accept(inventory.addSections(addition.build()));
    check.accept(inventory.getSeatMap("e", ""));
    check.accept(
        inventory.blockSeats(BlockSeatsRequest.newBuilder().setEventId("e").addSeats(20).build()));
    check.accept(inventory.getSeat("e", 20));
    check.accept(
        inventory.unblockSeats(
            UnblockSeatsRequest.newBuilder().setEventId("e").setCount(3).build()));
    var exchange =
        ExchangeSeatsRequest.newBuilder().setEventId("e").setOrderId(orderId).setBuyer(BUYER);
    check.accept(inventory.exchangeSeats(exchange.setCount(2).setCategory("box").build()));
    SeatList noSeats = SeatList.getDefaultInstance();
    var refund =
        RefundOrderRequest.newBuilder().setEventId("e").setOrderId(orderId).setBuyer(BUYER);
    assertThat(inventory.refundOrder(refund.setSeats(noSeats).build()).getReason())
        .isEqualTo("invalid_argument");
    assertThat(inventory.exchangeSeats(exchange.setReturnedSeats(noSeats).build()).getReason())
        .isEqualTo("invalid_argument");
    SeatDirectory directory = SeatDirectory.loadFrom(inventory, "e");
    assertThat(directory.getLocation(21))
        .isEqualTo(new SeatDirectory.Location("left", "A", "7", "box"));
    int seat = directory.findSeat("left", "A", "5").orElseThrow();
    check.accept(inventory.refundSeats("e", orderId, BUYER, List.of(seat)));
    check.accept(inventory.listOrders(ListOrdersRequest.newBuilder().setEventId("e").build()));
    var hold = CreateHoldRequest.newBuilder().setEventId("e").setBuyer(BUYER).setCount(1).build();
    String holdId = inventory.createHold(hold).getValueOrThrow().getHoldId();
    check.accept(
        inventory.releaseHold(
            ReleaseHoldRequest.newBuilder()
                .setEventId("e")
                .setBuyer(BUYER)
                .setHoldId(holdId)
                .build()));
    check.accept(
        inventory.updateEvent(
            UpdateEventRequest.newBuilder()
                .setEventId("e")
                .setClosesAt("2100-01-01T00:00:00Z")
                .build()));
    check.accept(inventory.getEventTotals("e"));
    check.accept(inventory.cancelEvent("e"));
  }

  private static int getRemainingSeconds(Response response) {
    return response.getHoldResult().getExpiresInS()
        + response.getHold().getExpiresInS()
        + response.getHoldPage().getHoldsList().stream().mapToInt(Hold::getExpiresInS).sum();
  }

  private static String removeRemainingTime(Response response) {
    return response.toString().replaceAll("expires_in_s: [0-9]+", "");
  }

  private static Response removeIdAndIndex(Result<?> result) {
    var response = result.response().toBuilder().clearRequestId();
    return result.getWriteIdentity().isPresent()
        ? response.build()
        : response.clearIndex().clearReadStrategy().build();
  }

  private static List<LogEntry> readEntries(SunlogClient client, long lastIndex)
      throws InterruptedException {
    List<LogEntry> entries = new ArrayList<>();
    var request = ReadLogRequest.newBuilder().setFrom(1).setFeedVersion(FeedEntries.LATEST_VERSION);
    try (ChangeFeed feed = client.openChangeFeed(request.build())) {
      while (feed.getNextIndex() <= lastIndex) {
        entries.addAll(feed.pollEntries(Duration.ofSeconds(1)));
      }
    }
    return entries.subList(0, (int) lastIndex);
  }
}
