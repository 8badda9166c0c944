package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.GetEventRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Section;
import io.sunlog.archive.store.DirectoryStore;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.checker.InventoryModel;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares restored clusters with the checker's model of the writes that the clients saw. */
@Timeout(240)
final class PointInTimeRestoreTest {
  private static final int EVENT_COUNT = 6;
  private static final int BUYER_COUNT = 3;

  private record Write(Request request, Response response) {
    long getIndex() {
      return response.getIndex();
    }
  }

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final List<Write> history = new ArrayList<>();
  private ObjectStore store;
  private ServerCluster source;
  private String clientId;
  private long sequence;

  @BeforeEach
  void startCluster() throws IOException {
    store = new DirectoryStore(directory.resolve("archive"));
    source = new ServerCluster("source", 3, directory);
    source.startCluster();
    clientId = source.getClient().createClientId().getValueOrThrow();
    executeWrites(IntStream.range(0, EVENT_COUNT).mapToObj(this::createEventRequest).toList());
  }

  @AfterEach
  void stopCluster() {
    source.close();
  }

  @Test
  void restoreMatchesTheModelThroughRestartsOfTheArchiverAndTheReplicas() throws Exception {
    executeRandomWrites(20);
    int firstRestorable;
    try (Archiver archiver = source.startArchiver(store)) {
      Conditions.waitForIndex(archiver, 0);
      firstRestorable = history.size();
      executeRandomWrites(100);
    }
    executeRandomWrites(200);
    try (Archiver archiver = source.startArchiver(store)) {
      // This stops a leader and a source, whichever replicas they are.
      for (int replica = 0; replica < 3; replica++) {
        source.stopReplica(replica);
        Conditions.waitForIndex(archiver, executeRandomWrites(200));
        source.startReplica(replica);
      }
    }

    assertThat(ArchiveReader.open(store).listRanges()).hasSize(1);
    for (int slot : List.of(firstRestorable, 250, 777, history.size() - 2)) {
      verifyRestore(history, slot);
    }
  }

  @Test
  void bothSidesOfARecoveryCanBeRestored() throws Exception {
    List<Write> lostHistory;
    int keptCount;
    try (Archiver archiver = source.startArchiver(store)) {
      Conditions.waitForIndex(archiver, 0);
      long keptIndex = executeRandomWrites(30);
      keptCount = history.size();
      Conditions.waitUntil(
          () ->
              source.getClient().getReachableReplicas().stream()
                  .allMatch(view -> view.status().getAppliedIndex() >= keptIndex));
      source.stopReplica(0);
      Conditions.waitForIndex(archiver, executeRandomWrites(30));
      lostHistory = List.copyOf(history);
      history.subList(keptCount, history.size()).clear();
      for (int replica = 1; replica < 3; replica++) {
        source.stopReplica(replica);
        source.replaceDisk(replica);
      }
    }
    for (int replica = 0; replica < 3; replica++) {
      source.startReplica(replica);
    }
    Conditions.waitUntil(
        () ->
            source.getClient().getAdmin().recoverCluster(true).join().response().getOutcome()
                == Outcome.OUTCOME_OK);
    clientId = source.getClient().createClientId().getValueOrThrow();
    long index = executeRandomWrites(30);
    try (Archiver archiver = source.startArchiver(store)) {
      Conditions.waitForIndex(archiver, index);
    }

    ArchiveReader reader = ArchiveReader.open(store);
    assertThat(reader.listRanges()).hasSize(2);
    assertThat(reader.listRanges().getFirst().lostAfterIndex())
        .isBetween(history.get(keptCount - 1).getIndex(), lostHistory.get(keptCount).getIndex());
    List<Long> archivedIndexes = new ArrayList<>();
    new ArchiveFeed(reader)
        .readRecords(
            history.get(keptCount - 1).getIndex(),
            record -> archivedIndexes.add(record.entry().getIndex()));
    assertThat(archivedIndexes)
        .isSorted()
        .startsWith(history.get(keptCount - 1).getIndex())
        .contains(lostHistory.getLast().getIndex(), index);
    // The base that followed the recovery is later, so this replays across the recovery.
    verifyRestore(history, keptCount + 15);
    assertThat(verifyRestore(lostHistory, keptCount + 15)).isGreaterThan(index);
  }

  /** Restores through {@code writes.get(slot)}, and returns the index of a new write. */
  private long verifyRestore(List<Write> writes, int slot) throws IOException {
    InventoryModel model = new InventoryModel();
    model.setVersion(InventoryModel.LATEST_VERSION);
    for (Write write : writes.subList(0, slot + 1)) {
      assertSameResult(write.response, model.applyWrite(write.getIndex(), 0, write.request));
    }
    try (ServerCluster restored = new ServerCluster("restored", 1, directory)) {
      ArchiveReader.open(store)
          .restoreIndex(
              writes.get(slot).getIndex(),
              shrinkHeap(restored.getConfiguration(0)),
              new InventoryFactory());
      restored.startCluster();

      Response retry = restored.sendRequest(writes.get(slot).request).join();
      assertSameResult(retry, writes.get(slot).response);
      assertThat(retry.getIndex()).isEqualTo(writes.get(slot).getIndex());
      assertThat(restored.sendRequest(writes.get(slot + 1).request).join().getReason())
          .isEqualTo("session_expired");
      for (Request read : createReads()) {
        assertSameResult(restored.sendRequest(read).join(), model.executeRead(read));
      }

      var order = CreateOrderRequest.newBuilder().setEventId("event-0").setBuyer("new").setCount(1);
      Response response =
          restored
              .getClient()
              .getDefaultSession()
              .executeRequest(Request.newBuilder().setCreateOrder(order).build())
              .join()
              .getValueOrThrow();
      assertThat(response.getIndex()).isGreaterThan(writes.getLast().getIndex());
      assertThat(writes)
          .noneMatch(
              write ->
                  write
                      .response
                      .getOrderResult()
                      .getOrderId()
                      .equals(response.getOrderResult().getOrderId()));
      return response.getIndex();
    }
  }

  private static void assertSameResult(Response actual, Response expected) {
    assertThat(InventoryModel.hasSameResult(actual, expected))
        .as("%s equals %s", actual, expected)
        .isTrue();
  }

  /** Makes the replay save and evict its events. */
  private static NodeConfiguration shrinkHeap(NodeConfiguration node) {
    return new NodeConfiguration(
        node.clusterId(),
        node.membership(),
        node.self(),
        node.dataDirectory(),
        node.listenAddress(),
        node.peerAddresses(),
        node.policy(),
        node.feedRetention(),
        node.limits().withHeapBytes(16 << 10),
        node.strictRestart(),
        node.tls(),
        node.logId());
  }

  private static List<Request> createReads() {
    List<Request> reads = new ArrayList<>();
    for (int event = 0; event < EVENT_COUNT; event++) {
      String eventId = "event-" + event;
      reads.add(
          Request.newBuilder()
              .setGetEvent(GetEventRequest.newBuilder().setEventId(eventId))
              .build());
      for (int buyer = 0; buyer < BUYER_COUNT; buyer++) {
        var orders =
            ListOrdersRequest.newBuilder()
                .setEventId(eventId)
                .setBuyer("buyer-" + buyer)
                .setLimit(100);
        reads.add(Request.newBuilder().setListOrders(orders).build());
      }
    }
    return reads;
  }

  /** Returns the index of the last write. */
  private long executeRandomWrites(int count) {
    executeWrites(Stream.generate(this::createRandomWrite).limit(count).toList());
    return history.getLast().getIndex();
  }

  /** Sends all at once, so that they share log entries. */
  private void executeWrites(List<Request> requests) {
    var responses = requests.stream().map(source::sendRequest).toList();
    for (int slot = 0; slot < requests.size(); slot++) {
      Response response = responses.get(slot).join();
      assertThat(response.getOutcome())
          .as(response.toString())
          .isIn(Outcome.OUTCOME_OK, Outcome.OUTCOME_REJECTED);
      history.add(new Write(requests.get(slot), response));
    }
    history.sort(Comparator.comparingLong(Write::getIndex));
  }

  private Request createEventRequest(int event) {
    return Request.newBuilder()
        .setCreateEvent(
            CreateEventRequest.newBuilder()
                .setClientId(clientId)
                .setSequence(++sequence)
                .setEventId("event-" + event)
                .addSections(Section.newBuilder().setName("floor").setSeats(400)))
        .build();
  }

  private Request createRandomWrite() {
    Write earlier = history.get(random.nextInt(history.size()));
    if (random.nextBoolean() && earlier.response.hasOrderResult()) {
      return Request.newBuilder()
          .setRefundOrder(
              RefundOrderRequest.newBuilder()
                  .setClientId(clientId)
                  .setSequence(++sequence)
                  .setEventId(earlier.request.getCreateOrder().getEventId())
                  .setBuyer(earlier.request.getCreateOrder().getBuyer())
                  .setOrderId(earlier.response.getOrderResult().getOrderId()))
          .build();
    }
    return Request.newBuilder()
        .setCreateOrder(
            CreateOrderRequest.newBuilder()
                .setClientId(clientId)
                .setSequence(++sequence)
                .setEventId("event-" + random.nextInt(EVENT_COUNT))
                .setBuyer("buyer-" + random.nextInt(BUYER_COUNT))
                .addSeats(random.nextInt(400)))
        .build();
  }
}
