package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.client.AsyncInventory;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.loop.EventLoopMigrator;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.grpc.GrpcServer;
import io.sunlog.server.http.HttpServer;
import io.sunlog.server.monitoring.TrafficHistory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.service.FeedService;
import io.sunlog.server.service.RequestService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Serves gRPC and HTTP over TLS from client loops that change their thread every few turns. */
@Timeout(180)
class LentLoopStressTest {
  private static final int LOAN_COUNT = 100;
  private static final int ROUNDS_PER_CLIENT = 10;
  private static final int ORDERS_PER_ROUND = 64;

  /** The response exceeds one TLS record and one HTTP/2 frame. */
  private static final int RANGE_SEAT_COUNT = 20_000;

  private static final long MAX_PARK_NANOS = 10_000_000;

  private final FutureTask<Void> borrowing = new FutureTask<>(this::borrowLoops, null);
  private final Thread borrowingThread = new FastThreadLocalThread(borrowing);
  private final EventLoopMigrator borrower =
      new EventLoopMigrator(() -> LockSupport.unpark(borrowingThread));
  private final AtomicInteger usedLoanCount = new AtomicInteger();
  private volatile boolean stopped;

  @ParameterizedTest
  @EnumSource
  void everyRequestGetsItsOwnAnswer(Transport transport, @TempDir Path directory) throws Exception {
    borrowingThread.start();
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      deployment.writeFiles("");
      ServerConfiguration configuration = deployment.loadConfiguration(0);
      ClientSecurity security = configuration.getClientSecurity();
      SunlogNode.permitBootstrap(configuration.node());
      try (SunlogNode node = SunlogNode.start(configuration.node(), new InventoryFactory());
          ClientNetwork network = new ClientNetwork(1000, borrower, () -> 0);
          FeedService feed = new FeedService(node, configuration.node())) {
        var traffic = new TrafficHistory(configuration.node().membership());
        var service = new RequestService(node, configuration.node(), feed, network, traffic);
        try (var _ = new GrpcServer(configuration.grpcAddress(), service, network, security);
            var _ =
                new HttpServer(configuration.httpAddress(), service, Map.of(), network, security)) {
          network.getEventLoops().submit(() -> addRequestsInFlight(network)).get();
          sellSeats(deployment, transport);
        }
      }
    } finally {
      stopped = true;
    }
    borrowing.get();
  }

  private void borrowLoops() {
    long countedTurnNanos = 0;
    while (!stopped) {
      while (!borrower.hasCapacity(0)) {
        borrower.recordLoad(0);
      }
      if (!borrower.hasQueuedTasks()) {
        LockSupport.parkNanos(Math.min(borrower.getPollDelayNanos(), MAX_PARK_NANOS));
      }
      borrower.pollSockets();
      borrower.runQueuedTasks();
      borrower.recordLoad(0);
      if (borrower.getTurnNanos() > countedTurnNanos
          && ThreadLocalRandom.current().nextInt(4) == 0) {
        countedTurnNanos = borrower.getTurnNanos();
        usedLoanCount.incrementAndGet();
        borrower.returnLoops();
      }
    }
  }

  /** The loops then poll however fast the replica answers. */
  private static void addRequestsInFlight(ClientNetwork network) {
    for (int count = 0; count < 32; count++) {
      network.getCurrentLoopCounter().recordRequest();
    }
  }

  private void sellSeats(TestDeployment deployment, Transport transport) throws IOException {
    for (int number = 0; usedLoanCount.get() < LOAN_COUNT && !borrowing.isDone(); number++) {
      try (SunlogClient client = deployment.connectAdmin(transport)) {
        String eventId = "event-" + number;
        var event = CreateEventRequest.newBuilder().setEventId(eventId);
        event.addSectionsBuilder().setName("all").setSeats(2 * RANGE_SEAT_COUNT);
        client.getInventory().createEvent(event.build()).getValueOrThrow();
        for (int round = 0; round < ROUNDS_PER_CLIENT; round++) {
          sellRound(client.getAsyncInventory(), eventId, round * ORDERS_PER_ROUND);
        }
      }
    }
  }

  private static void sellRound(AsyncInventory inventory, String eventId, int firstSeat) {
    List<CompletableFuture<Void>> orders =
        IntStream.range(firstSeat, firstSeat + ORDERS_PER_ROUND)
            .mapToObj(seat -> sellSeat(inventory, eventId, seat))
            .toList();
    orders.forEach(CompletableFuture::join);
    var range = inventory.getSeatRange(eventId, firstSeat, RANGE_SEAT_COUNT).join();
    assertThat(range.getValueOrThrow().getStates())
        .isEqualTo("s".repeat(ORDERS_PER_ROUND) + "f".repeat(RANGE_SEAT_COUNT - ORDERS_PER_ROUND));
  }

  private static CompletableFuture<Void> sellSeat(
      AsyncInventory inventory, String eventId, int seat) {
    var order = CreateOrderRequest.newBuilder().setEventId(eventId).setBuyer("ann").addSeats(seat);
    return inventory
        .createOrder(order.build())
        .thenAccept(
            result -> assertThat(result.getValueOrThrow().getSeatsList()).containsExactly(seat));
  }
}
