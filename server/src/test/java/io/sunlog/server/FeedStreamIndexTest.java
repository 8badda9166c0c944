package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.node.FeedPage;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.loop.EventLoopMigrator;
import io.sunlog.node.metrics.NodeCounters;
import io.sunlog.server.grpc.GrpcServer;
import io.sunlog.server.monitoring.TrafficHistory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.service.FeedService;
import io.sunlog.server.service.RequestService;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedStreamIndexTest {
  private static final long BARRIER_INDEX = 5000;
  private static final long LAST_FEED_INDEX = 1500;
  private static final long DISTANT_INDEX = 1L << 50;

  @TempDir Path directory;

  /**
   * docs/reference/api.md: once next_index exceeds index, every acknowledged write has been seen.
   */
  @Test
  void laggingReplicaDoesNotReportStreamAsCaughtUp() throws Exception {
    SunlogNode node = createNode(() -> createAnswer(BARRIER_INDEX), () -> LAST_FEED_INDEX);

    Response secondPage = streamUntil(node, "", responses -> responses.size() == 2).getLast();

    assertThat(secondPage.getLogPage().getNextIndex())
        .as("next_index of a page that ends before the barrier index %d", BARRIER_INDEX)
        .isLessThanOrEqualTo(secondPage.getIndex());
  }

  @Test
  void growingStreamReportsThatItsReplicaHasFallenBehind() throws Exception {
    AtomicInteger barrierCount = new AtomicInteger();
    AtomicLong lastFeedIndex = new AtomicLong();
    SunlogNode node =
        createNode(
            () -> createAnswer(barrierCount.getAndIncrement() == 0 ? 1 : DISTANT_INDEX),
            () -> lastFeedIndex.addAndGet(2000));

    Response lastPage =
        streamUntil(node, "gala", responses -> responses.getLast().getIndex() == DISTANT_INDEX)
            .getLast();

    assertThat(lastPage.getIndex()).isEqualTo(DISTANT_INDEX);
    assertThat(lastPage.getLogPage().getNextIndex()).isBetween(2L, DISTANT_INDEX);
  }

  @Test
  void filteredStreamSendsNoEmptyPageWithoutABarrier() throws Exception {
    AtomicInteger barrierCount = new AtomicInteger();
    SunlogNode node =
        createNode(
            () ->
                barrierCount.getAndIncrement() == 0
                    ? createAnswer(1)
                    : new Outcome.Unknown(Outcome.Reason.NO_LEADER),
            new AtomicLong()::incrementAndGet);

    assertThat(streamUntil(node, "gala", responses -> responses.size() == 3))
        .extracting(Response::getReason)
        .containsExactly("", "no_leader");
  }

  @Test
  void streamSurvivesOneOverloadedBarrier() throws Exception {
    AtomicInteger barrierCount = new AtomicInteger();
    SunlogNode node =
        createNode(
            () ->
                barrierCount.getAndIncrement() == 1
                    ? new Outcome.Unknown(Outcome.Reason.OVERLOADED)
                    : createAnswer(1),
            () -> 1);

    assertThat(streamUntil(node, "", responses -> responses.size() == 2))
        .extracting(response -> response.getLogPage().getNextIndex())
        .containsExactly(2L, 2L);
    assertThat(barrierCount).hasValue(3);
  }

  @Test
  void streamContinuesAcrossRecoveryThatKeptItsEntries() throws Exception {
    Response page =
        streamUntil(createRecoveredNode(3), "", responses -> responses.size() == 2).getLast();

    assertThat(page.getLogPage().getEntries(0).getRecovery().getLastKeptIndex()).isEqualTo(3);
    assertThat(page.getLogPage().getNextIndex()).isEqualTo(DISTANT_INDEX + 1);
  }

  @Test
  void streamEndsAtRecoveryThatLostItsEntries() throws Exception {
    Response error = streamUntil(createRecoveredNode(2), "", _ -> false).getLast();

    assertThat(error.getReason()).isEqualTo("entries_lost");
    assertThat(error.getLogPage().getNextIndex()).isEqualTo(DISTANT_INDEX);
  }

  /** Serves the indexes 1 to 3, and then a recovery entry with {@code lastKeptIndex}. */
  private static SunlogNode createRecoveredNode(long lastKeptIndex) {
    SunlogNode node = createNode(() -> createAnswer(DISTANT_INDEX), () -> DISTANT_INDEX);
    AppliedEntry recovery =
        new AppliedEntry(
            LogEntry.create(DISTANT_INDEX, 2, 0, new Payload.Recovery(lastKeptIndex, 0)),
            AppliedEntry.Disposition.PROTOCOL,
            new byte[0]);
    return (SunlogNode)
        Proxy.newProxyInstance(
            SunlogNode.class.getClassLoader(),
            new Class<?>[] {SunlogNode.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("readFeed")) {
                return method.invoke(node, arguments);
              }
              long fromIndex = (long) arguments[0];
              return fromIndex <= 3
                  ? createPage(fromIndex, 3, 3)
                  : new FeedPage(
                      DISTANT_INDEX,
                      DISTANT_INDEX,
                      fromIndex == DISTANT_INDEX ? List.of(recovery) : List.of());
            });
  }

  /** Returns the responses of a stream from index 1, until it ends or {@code condition} holds. */
  private List<Response> streamUntil(
      SunlogNode node, String eventId, Predicate<List<Response>> condition) throws Exception {
    ServerConfiguration configuration = TestConfigurations.createCluster(directory, 1).getFirst();
    List<Response> responses = new CopyOnWriteArrayList<>();

    try (FeedService feed = new FeedService(node, configuration.node());
        ClientNetwork network = new ClientNetwork(8, new EventLoopMigrator(() -> {}), () -> 0)) {
      var service =
          new RequestService(
              node,
              configuration.node(),
              feed,
              network,
              new TrafficHistory(configuration.node().membership()));
      try (var _ =
          new GrpcServer(configuration.grpcAddress(), service, network, ClientSecurity.NONE)) {
        ManagedChannel channel =
            NettyChannelBuilder.forAddress(configuration.grpcAddress()).usePlaintext().build();
        try {
          var stream =
              SunlogGrpc.newBlockingV2Stub(channel)
                  .withDeadlineAfter(20, TimeUnit.SECONDS)
                  .streamLog(ReadLogRequest.newBuilder().setFrom(1).setEvent(eventId).build());
          while (stream.hasNext()) {
            responses.add(stream.read());
            if (condition.test(responses)) {
              break;
            }
          }
        } finally {
          channel.shutdownNow();
        }
      }
    }
    return responses;
  }

  private static Outcome createAnswer(long index) {
    return new Outcome.Answered(index, ReadStrategy.LEADER, 0, new byte[0]);
  }

  /** Returns a replica whose barriers are independent of its feed, as if a proxy answered them. */
  @SuppressWarnings("unchecked")
  private static SunlogNode createNode(Supplier<Outcome> barriers, LongSupplier lastFeedIndex) {
    return (SunlogNode)
        Proxy.newProxyInstance(
            SunlogNode.class.getClassLoader(),
            new Class<?>[] {SunlogNode.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "submit" -> {
                    ((Consumer<Outcome>) arguments[1]).accept(barriers.get());
                    yield null;
                  }
                  case "getFirstFeedIndex" -> 1L;
                  case "getStatus" -> new ManualNode().getStatus();
                  case "getTerminationFuture" -> new CompletableFuture<Void>();
                  case "getCounters" -> new NodeCounters();
                  case "getLastFeedIndex" -> lastFeedIndex.getAsLong();
                  case "readFeed" ->
                      createPage(
                          (long) arguments[0], (int) arguments[1], lastFeedIndex.getAsLong());
                  default -> null;
                });
  }

  private static FeedPage createPage(long fromIndex, int maxRecordCount, long lastIndex) {
    return new FeedPage(
        1,
        lastIndex,
        LongStream.rangeClosed(fromIndex, lastIndex)
            .limit(maxRecordCount)
            .mapToObj(
                index ->
                    new AppliedEntry(
                        LogEntry.create(index, 1, 0, new Payload.NoOp(0), null),
                        AppliedEntry.Disposition.PROTOCOL,
                        new byte[0]))
            .toList());
  }
}
