package io.sunlog.server.service;

import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.inventory.Limits;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.translation.Responses;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads the change feed, on threads of its own because disk reads block. They are never
 * interrupted, since an interrupt would close the feed's file channel.
 */
public final class FeedService implements AutoCloseable {
  private static final int MAX_CONCURRENT_READS = 64;
  private static final int MAX_STREAMS = 64;
  private static final int DEFAULT_LIMIT = 1000;

  private final FeedReader reader;
  private final ExecutorService readThreads =
      createThreadPool("sunlog-feed-read-", MAX_CONCURRENT_READS);
  private final ExecutorService streamThreads =
      createThreadPool("sunlog-feed-stream-", MAX_STREAMS);

  /** The receiver of a stream. One thread calls it. */
  public interface Subscriber {
    /** Sends {@code response} once there is room, and returns false if the receiver is gone. */
    boolean sendResponse(Response response);

    void endStream();
  }

  public FeedService(SunlogNode node, NodeConfiguration configuration) {
    reader = new FeedReader(node, configuration);
  }

  /** Sends pages to {@code subscriber} until it is gone or a response is not OK. */
  public void streamPages(ReadLogRequest request, Subscriber subscriber) {
    Response.Builder refusal;
    try {
      ReadLogRequest validated = validateRequest(request);
      streamThreads.execute(() -> new FeedStream(reader, validated).sendPages(subscriber));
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
  void readPage(ReadLogRequest request, Consumer<Response.Builder> callback) {
    ReadLogRequest validated = validateRequest(request);
    try {
      readThreads.execute(() -> callback.accept(reader.readPage(validated).toBuilder()));
    } catch (RejectedExecutionException full) {
      callback.accept(
          Responses.createUnknown(
              Responses.OVERLOADED,
              "the replica already serves " + MAX_CONCURRENT_READS + " feed reads"));
    }
  }

  @Override
  public void close() {
    reader.close();
    readThreads.shutdown();
    streamThreads.shutdown();
  }

  private static ReadLogRequest validateRequest(ReadLogRequest request) {
    Limits.checkRange("from", request.getFrom(), 0, Long.MAX_VALUE - FeedReader.MAX_LIMIT);
    Limits.checkRange("limit", request.getLimit(), 0, FeedReader.MAX_LIMIT);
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
