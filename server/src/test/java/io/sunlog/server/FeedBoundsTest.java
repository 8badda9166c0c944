package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.node.FeedPage;
import io.sunlog.node.storage.FeedMatches;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests the bounds on the work and memory of feed readers, on a feed of large records. */
@Timeout(120)
class FeedBoundsTest {
  private static final int RECORD_BYTES = 65_536;
  private static final long LAST_INDEX = 8000;
  private static final ReadLogRequest ALL_ENTRIES = ReadLogRequest.newBuilder().setFrom(1).build();
  private static final ReadLogRequest FILTERED_ENTRIES =
      ALL_ENTRIES.toBuilder().setEvent("gala").build();
  private static final int READER_COUNT = 20;
  private static final int CATCH_UP_SCAN_COUNT = 8;
  private static final int BATCH_RECORD_COUNT = 16;
  private static final Payload RECORD =
      new Payload.ClientCommand(
          new ClientId(1, 2),
          1,
          0,
          CommandCodec.encodeCommand(new Command.AppendRecord(new byte[RECORD_BYTES])));

  private final AtomicLong readBytes = new AtomicLong();
  private final List<BlockingClientCall<?, Response>> streams = new CopyOnWriteArrayList<>();
  private AdapterFixture fixture;
  private Thread barrierThread;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws IOException {
    fixture = new AdapterFixture(TestConfigurations.createCluster(directory, 1).getFirst(), 1000);
    fixture.node.feedPages = this::readRecords;
    fixture.node.lastFeedIndex = LAST_INDEX;
    barrierThread = Thread.ofPlatform().daemon().start(this::answerBarriers);
  }

  @AfterEach
  void closeResources() throws Exception {
    fixture.closeResources();
    barrierThread.interrupt();
    // A blocking call releases its unread messages only on the thread that reads it.
    for (var stream : streams) {
      var _ =
          catchThrowable(
              () -> {
                while (stream.hasNext()) {
                  stream.read();
                }
              });
    }
  }

  @Test
  void filteredPageEndsAfterABoundedScanWithItsProgress() throws Exception {
    var stub = SunlogGrpc.newBlockingStub(fixture.connectGrpc(null));

    Response page = stub.readLog(ALL_ENTRIES.toBuilder().setEvent("gala").build());

    assertThat(readBytes.get()).isLessThan(32L << 20);
    assertThat(page.getLogPage().getNextIndex()).isEqualTo(1 + readBytes.get() / RECORD_BYTES);
    assertThat(page.getIndex()).isEqualTo(LAST_INDEX);
  }

  /** The replica has the indexes 4001 to 4016 only through a peer, and a match at each 1000. */
  @Test
  void filteredPageReadsByKeyExceptInAGap() throws Exception {
    Payload opening =
        new Payload.ScheduledCommand(
            CommandCodec.encodeCommand(new Command.SetOnSaleAsScheduled("gala", true, 1)));
    byte[] result = ResultCodec.encodeResult(new Result.Done());
    fixture.node.feedMatches =
        fromIndex -> {
          long index = Math.ceilDiv(fromIndex, 1000) * 1000;
          AppliedEntry match =
              new AppliedEntry(
                  LogEntry.create(index, 1, 0, opening), AppliedEntry.Disposition.EXECUTED, result);
          return fromIndex == 4001
              ? new FeedMatches(List.of(), fromIndex)
              : new FeedMatches(List.of(match), index + 1);
        };
    var stub = SunlogGrpc.newBlockingStub(fixture.connectGrpc(null));

    List<Long> indexes = new ArrayList<>();
    for (long from = 1; from <= LAST_INDEX; ) {
      var page = stub.readLog(FILTERED_ENTRIES.toBuilder().setFrom(from).setLimit(3).build());
      assertThat(page.getLogPage().getEntriesCount()).isLessThanOrEqualTo(3);
      page.getLogPage().getEntriesList().forEach(entry -> indexes.add(entry.getIndex()));
      from = page.getLogPage().getNextIndex();
    }

    assertThat(indexes).containsExactly(1000L, 2000L, 3000L, 4000L, 5000L, 6000L, 7000L, 8000L);
    assertThat(readBytes).hasValue((long) BATCH_RECORD_COUNT * RECORD_BYTES);
  }

  @Test
  void stalledStreamsStayWithinTheBudgetAndDoNotBlockAHealthyOne() throws Exception {
    for (int count = 0; count < 64; count++) {
      var stream = openStream(ALL_ENTRIES);
      assertThat(stream.read().getLogPage().getEntriesCount()).isPositive();
    }

    assertThat(fixture.memory.getUsedBytes()).isBetween(1L << 20, fixture.memory.getLimitBytes());
    assertThat(openStream(ALL_ENTRIES).read().hasLogPage()).isTrue();
  }

  /** WRONG-702. */
  @Test
  void logWithoutARestoreRefusesAnIndexOfARestoredOne() throws Exception {
    var stub = SunlogGrpc.newBlockingV2Stub(fixture.connectGrpc(null));
    var request = ReadLogRequest.newBuilder().setFrom(2_899_650_661_593_306L).build();
    var stream = stub.streamLog(request);
    streams.add(stream);

    assertThat(List.of(stub.readLog(request), stream.read()))
        .allSatisfy(
            response -> {
              assertThat(response.getReason()).isEqualTo("invalid_argument");
              assertThat(response.getMessage()).contains("a restored or recovered log");
            });
    assertThat(stub.readLog(request.toBuilder().setFrom(LAST_INDEX + 1000).build()).hasLogPage())
        .isTrue();
  }

  /** The count exceeds the limit of 750 streams. */
  @Test
  void cancelledIdleStreamsReleaseTheirSlots() throws Exception {
    var stub = SunlogGrpc.newBlockingV2Stub(fixture.connectGrpc(null));
    for (int count = 0; count < 1000; count++) {
      var stream = stub.streamLog(ReadLogRequest.newBuilder().setFrom(LAST_INDEX + 1).build());
      streams.add(stream);
      Response page = stream.read();
      stream.cancel("the first page has arrived", null);

      assertThat(page.hasLogPage()).as(page.getMessage()).isTrue();
    }
  }

  @Test
  void streamSkipsNoEntryWhileTheReplicaLacksMemoryForItsPages() throws Exception {
    var stream = openStream(ALL_ENTRIES);
    long nextIndex = stream.read().getLogPage().getNextIndex();
    var otherMemory = fixture.memory.openAccount(() -> true, () -> {}).createProcessingCharge();

    otherMemory.setBytes(fixture.memory.getLimitBytes() / 4 * 3);
    Response page;
    do {
      page = stream.read();
      nextIndex += page.getLogPage().getEntriesCount();
      assertThat(page.getLogPage().getNextIndex()).isEqualTo(nextIndex);
    } while (page.getLogPage().getEntriesCount() > 0);
    assertThat(nextIndex).isLessThan(page.getIndex());
    otherMemory.setBytes(0);
    while (page.getLogPage().getEntriesCount() == 0) {
      page = stream.read();
    }

    assertThat(page.getLogPage().getEntries(0).getIndex()).isEqualTo(nextIndex);
  }

  @Test
  void streamDoesNotWaitForTheScansOfReads() throws Exception {
    var channel = fixture.connectGrpc(null);
    var diskReady = new CompletableFuture<Void>();
    blockReadsOfFirstIndex(diskReady);
    try {
      for (int count = 0; count < READER_COUNT; count++) {
        var _ = SunlogGrpc.newFutureStub(channel).readLog(FILTERED_ENTRIES);
      }
      await().until(() -> countBlockedScans() == READER_COUNT);

      var request = ReadLogRequest.newBuilder().setFrom(LAST_INDEX).build();
      Response page = openStream(request).read();

      assertThat(page.getLogPage().getEntriesCount()).as(page.getMessage()).isOne();
    } finally {
      diskReady.complete(null);
    }
  }

  @Test
  void liveStreamDoesNotWaitForTheScansOfStreamsThatCatchUp() throws Exception {
    assertLiveStreamAdvancesBesideBlockedScans(1);
  }

  @Test
  void streamStaysLiveThroughABurstOfSeveralPages() throws Exception {
    assertLiveStreamAdvancesBesideBlockedScans(3);
  }

  private void assertLiveStreamAdvancesBesideBlockedScans(int pageCount) throws Exception {
    var diskReady = new CompletableFuture<Void>();
    blockReadsOfFirstIndex(diskReady);
    try {
      var liveStream =
          openStream(ReadLogRequest.newBuilder().setFrom(LAST_INDEX).setLimit(1).build());
      assertThat(liveStream.read().getLogPage().getNextIndex()).isEqualTo(LAST_INDEX + 1);
      var channel = fixture.connectGrpc(null);
      for (int count = 0; count < READER_COUNT; count++) {
        var call = channel.newCall(SunlogGrpc.getStreamLogMethod(), CallOptions.DEFAULT);
        var _ = ClientCalls.futureUnaryCall(call, FILTERED_ENTRIES);
      }
      await()
          .pollInterval(Duration.ofMillis(5))
          .until(() -> countBlockedScans() > CATCH_UP_SCAN_COUNT);

      var blockingPages = fixture.node.feedPages;
      fixture.node.feedPages =
          fromIndex ->
              fromIndex > LAST_INDEX
                  ? new FeedPage(
                      1,
                      Math.max(fromIndex, LAST_INDEX + pageCount),
                      List.of(createRecord(fromIndex)))
                  : blockingPages.apply(fromIndex);
      fixture.node.lastFeedIndex = LAST_INDEX + pageCount;
      // Each barrier, once a second, causes a page. Some may precede the new record.
      for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
        Response page = liveStream.read();
        for (int count = 0; count < 5 && page.getLogPage().getEntriesCount() == 0; count++) {
          assertThat(page.hasLogPage()).as(page.getMessage()).isTrue();
          page = liveStream.read();
        }

        assertThat(page.getLogPage().getEntriesCount()).as(page.getMessage()).isOne();
      }
    } finally {
      // The other streams would repeat their empty scans during later tests.
      fixture.node.lastFeedIndex = 0;
      diskReady.complete(null);
    }
  }

  @Test
  void scanEndsAfterOneBatchWhileOthersWait() throws Exception {
    var stub = SunlogGrpc.newFutureStub(fixture.connectGrpc(null));
    var diskReady = new CompletableFuture<Void>();
    blockReadsOfFirstIndex(diskReady);
    try {
      var firstBatchReady = new CompletableFuture<Void>();
      var blockingPages = fixture.node.feedPages;
      fixture.node.feedPages =
          fromIndex -> {
            CompletableFuture.anyOf(firstBatchReady, diskReady).join();
            return blockingPages.apply(fromIndex);
          };
      var page = stub.readLog(FILTERED_ENTRIES.toBuilder().setFrom(2).build());
      await().pollInterval(Duration.ofMillis(5)).until(() -> countBlockedScans() == 1);
      for (int count = 1; count < READER_COUNT; count++) {
        var _ = stub.readLog(FILTERED_ENTRIES);
      }
      await().pollInterval(Duration.ofMillis(5)).until(() -> countBlockedScans() == READER_COUNT);

      firstBatchReady.complete(null);

      assertThat(page.get().getLogPage().getNextIndex()).isEqualTo(2 + BATCH_RECORD_COUNT);
    } finally {
      diskReady.complete(null);
    }
  }

  private BlockingClientCall<?, Response> openStream(ReadLogRequest request) throws IOException {
    var stream = SunlogGrpc.newBlockingV2Stub(fixture.connectGrpc(null)).streamLog(request);
    streams.add(stream);
    return stream;
  }

  private void blockReadsOfFirstIndex(CompletableFuture<Void> diskReady) {
    await().until(() -> countBlockedScans() == 0);
    fixture.node.feedPages =
        fromIndex -> {
          if (fromIndex > 1) {
            return readRecords(fromIndex);
          }
          diskReady.join();
          return new FeedPage(1, LAST_INDEX, List.of());
        };
  }

  /** Counts the threads that wait for a scan permit or for the disk. */
  private static long countBlockedScans() {
    return Thread.getAllStackTraces().values().stream()
        .map(stack -> Arrays.stream(stack).map(StackTraceElement::getMethodName).toList())
        .filter(methods -> methods.contains("scanPage") && methods.contains("park"))
        .count();
  }

  private FeedPage readRecords(long fromIndex) {
    List<AppliedEntry> records =
        LongStream.rangeClosed(fromIndex, LAST_INDEX)
            .limit(BATCH_RECORD_COUNT)
            .mapToObj(FeedBoundsTest::createRecord)
            .toList();
    readBytes.addAndGet((long) records.size() * RECORD_BYTES);
    return new FeedPage(1, LAST_INDEX, records);
  }

  private static AppliedEntry createRecord(long index) {
    return new AppliedEntry(
        LogEntry.create(index, 1, 0, RECORD),
        AppliedEntry.Disposition.EXECUTED,
        ResultCodec.encodeResult(new Result.Done()));
  }

  private void answerBarriers() {
    try {
      fixture.answerRequests(
          Integer.MAX_VALUE, new Outcome.Answered(LAST_INDEX, ReadStrategy.LEADER, 0, new byte[0]));
    } catch (InterruptedException finished) {
      // The test has ended.
    }
  }
}
