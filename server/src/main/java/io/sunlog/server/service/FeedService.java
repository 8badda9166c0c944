package io.sunlog.server.service;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.request.Request;
import io.sunlog.inventory.Limits;
import io.sunlog.node.FeedPage;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the change feed, on threads of its own because disk reads block. They are never
 * interrupted, since an interrupt would close the feed's file channel.
 */
public final class FeedService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedService.class);
  private static final int MAX_CONCURRENT_READS = 64;
  private static final int MAX_STREAMS = 64;
  private static final int DEFAULT_LIMIT = 1000;
  private static final int MAX_LIMIT = 10_000;
  private static final int MAX_SCANNED_RECORDS = 100_000;
  private static final int READ_BYTES = 1 << 20;
  private static final int TARGET_PAGE_BYTES = 2 << 20;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  private final SunlogNode node;
  private final RequestTranslator requests;
  private final FeedTranslator entries;
  private final ExecutorService readThreads =
      createThreadPool("sunlog-feed-read-", MAX_CONCURRENT_READS);
  private final ExecutorService streamThreads =
      createThreadPool("sunlog-feed-stream-", MAX_STREAMS);
  private final Signal feedGrowth = new Signal();
  private final LongConsumer feedListener;

  /** The receiver of a stream. One thread calls it. */
  public interface Subscriber {
    /** Sends {@code response} once there is room, and returns false if the receiver is gone. */
    boolean sendResponse(Response response);

    void endStream();
  }

  public FeedService(SunlogNode node, NodeConfiguration configuration) {
    this.node = node;
    requests = new RequestTranslator(configuration.clusterId());
    entries = new FeedTranslator(configuration.clusterId(), configuration.membership());
    feedListener = _ -> feedGrowth.wakeWaiters();
    node.addFeedListener(feedListener);
  }

  /** Sends pages to {@code subscriber} until it is gone or a response is not OK. */
  public void streamPages(ReadLogRequest request, Subscriber subscriber) {
    Response.Builder refusal;
    try {
      ReadLogRequest validated = validateRequest(request);
      streamThreads.execute(() -> runStream(validated, subscriber));
      return;
    } catch (IllegalArgumentException invalid) {
      refusal = Responses.createInvalid(invalid);
    } catch (RejectedExecutionException full) {
      refusal =
          Responses.createUnknown(
              Responses.OVERLOADED, "the replica already serves " + MAX_STREAMS + " feed streams");
    }
    subscriber.sendResponse(refusal.build());
    subscriber.endStream();
  }

  /** Replies with one page, or throws {@link IllegalArgumentException}. */
  void readPage(ReadLogRequest request, Consumer<Reply> callback) {
    ReadLogRequest validated = validateRequest(request);
    try {
      readThreads.execute(
          () -> {
            Response response = readAfterBarrier(validated).build();
            callback.accept(new Reply(response.getSerializedSize(), response::toBuilder));
          });
    } catch (RejectedExecutionException full) {
      callback.accept(
          Reply.wrapResponse(
              Responses.createUnknown(
                  Responses.OVERLOADED,
                  "the replica already serves " + MAX_CONCURRENT_READS + " feed reads")));
    }
  }

  @Override
  public void close() {
    node.removeFeedListener(feedListener);
    readThreads.shutdown();
    streamThreads.shutdown();
  }

  /** An idle stream repeats the barrier, so a replica that is cut off ends its streams. */
  private void runStream(ReadLogRequest request, Subscriber subscriber) {
    Response response = readAfterBarrier(request).build();
    while (subscriber.sendResponse(response) && response.getOutcome() == Outcome.OUTCOME_OK) {
      long deadlineNanos = System.nanoTime() + IDLE_INTERVAL.toNanos();
      do {
        ReadLogRequest next =
            request.toBuilder().setFrom(response.getLogPage().getNextIndex()).build();
        boolean grown = waitForIndex(next.getFrom(), IDLE_INTERVAL);
        response = (grown ? scanPage(next, Responses.createOk()) : readAfterBarrier(next)).build();
      } while (response.getOutcome() == Outcome.OUTCOME_OK
          && response.getLogPage().getEntriesCount() == 0
          && System.nanoTime() - deadlineNanos < 0);
    }
    subscriber.endStream();
  }

  private Response.Builder readAfterBarrier(ReadLogRequest request) {
    Request barrier = new Request.ReadBarrier();
    var outcome = new CompletableFuture<io.sunlog.core.request.Outcome>();
    node.submit(barrier, outcome::complete);
    Response.Builder response = requests.translateOutcome(barrier, outcome.join());
    if (response.getOutcome() != Outcome.OUTCOME_OK) {
      return response;
    }
    long requiredIndex = Math.min(response.getIndex(), request.getFrom() + request.getLimit());
    if (!waitForIndex(requiredIndex, CATCH_UP_TIMEOUT)) {
      return Responses.createUnknown(
          Responses.TIMEOUT,
          "this replica's feed has not reached index " + requiredIndex + "; try another replica");
    }
    return scanPage(request, response);
  }

  private boolean waitForIndex(long index, Duration timeout) {
    return feedGrowth.waitUntil(() -> node.getLastFeedIndex() >= index, timeout);
  }

  private Response.Builder scanPage(ReadLogRequest request, Response.Builder response) {
    try {
      return fillPage(request, response);
    } catch (IOException | RuntimeException e) {
      if (!readThreads.isShutdown()) {
        LOGGER.error("Cannot read the change feed from index {}", request.getFrom(), e);
      }
      return Responses.createUnknown(
          Responses.OVERLOADED, "this replica cannot read its feed; try another replica");
    }
  }

  private Response.Builder fillPage(ReadLogRequest request, Response.Builder response)
      throws IOException {
    long from = request.getFrom() == 0 ? node.getFirstFeedIndex() : request.getFrom();
    boolean filtered = !request.getEvent().isEmpty();
    LogPage.Builder page = LogPage.newBuilder().setNextIndex(from);
    int byteCount = 0;
    FeedPage batch;
    do {
      batch =
          node.readFeed(
              page.getNextIndex(),
              filtered ? MAX_LIMIT : request.getLimit() - page.getEntriesCount(),
              READ_BYTES);
      if (page.getNextIndex() < batch.firstIndex()) {
        return Responses.createInvalid(
                Responses.LOG_COMPACTED,
                "from is " + from + ", but the first index kept is " + batch.firstIndex())
            .setLogPage(LogPage.newBuilder().setNextIndex(batch.firstIndex()));
      }
      response.setIndex(Math.max(response.getIndex(), batch.lastIndex()));
      for (AppliedEntry record : batch.records()) {
        page.setNextIndex(record.entry().getIndex() + 1);
        if (!filtered || FeedTranslator.isOnEvent(record, request.getEvent())) {
          LogEntry entry = entries.translateEntry(record);
          byteCount += entry.getSerializedSize();
          if (page.addEntries(entry).getEntriesCount() == request.getLimit()
              || byteCount >= TARGET_PAGE_BYTES) {
            return response.setLogPage(page);
          }
        }
      }
    } while (!batch.records().isEmpty()
        && page.getNextIndex() <= batch.lastIndex()
        && page.getNextIndex() - from < MAX_SCANNED_RECORDS);
    return response.setLogPage(page);
  }

  private static ReadLogRequest validateRequest(ReadLogRequest request) {
    Limits.checkRange("from", request.getFrom(), 0, Long.MAX_VALUE - MAX_LIMIT);
    Limits.checkRange("limit", request.getLimit(), 0, MAX_LIMIT);
    if (!request.getEvent().isEmpty()) {
      Limits.checkEventId("event", request.getEvent());
    }
    return request.getLimit() == 0 ? request.toBuilder().setLimit(DEFAULT_LIMIT).build() : request;
  }

  private static ExecutorService createThreadPool(String namePrefix, int maxThreadCount) {
    return new ThreadPoolExecutor(
        0,
        maxThreadCount,
        10,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }
}
