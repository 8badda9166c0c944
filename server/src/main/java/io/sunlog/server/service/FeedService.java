package io.sunlog.server.service;

import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.inventory.Limits;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.network.ClientMemory;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.Responses;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads the change feed, on threads of its own because disk reads block. They are never
 * interrupted, since an interrupt would close the feed's file channel.
 */
public final class FeedService implements AutoCloseable {
  private static final int MAX_CONCURRENT_READS = 64;
  private static final int MAX_STREAMS = 64;
  private static final int DEFAULT_LIMIT = 1000;

  /** The threads that convert pages at once, for each of the three {@link FeedReader}s. */
  private static final int MAX_ENCODING_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);

  /** A scan holds up to 6 MiB of records and entries before its page is charged. */
  private static final long HEAP_BYTES_PER_SCAN = 64L << 20;

  private final Set<Subscriber> subscribers = new LinkedHashSet<>();
  private final Semaphore pagePermits = new Semaphore(MAX_ENCODING_THREADS, true);
  private final ServiceFailures failures;
  private final FeedReader reader;
  private final FeedReader streamReader;
  private final FeedReader liveStreamReader;

  /** {@link #readPage} bounds its queue. */
  private final ThreadPoolExecutor conversionThreads =
      new ThreadPoolExecutor(
          MAX_ENCODING_THREADS,
          MAX_ENCODING_THREADS,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          createThreadFactory("sunlog-feed-json-"),
          // After close(), the server is closing the connection that waits for the task.
          new ThreadPoolExecutor.DiscardPolicy());

  private final ExecutorService readThreads =
      createThreadPool("sunlog-feed-read-", MAX_CONCURRENT_READS);

  /** The thread of an evicted or cancelled stream ends after its successor has started. */
  private final ExecutorService streamThreads =
      createThreadPool("sunlog-feed-stream-", 2 * MAX_STREAMS);

  /** The receiver of a stream. One thread calls it. */
  public interface Subscriber {
    /** Sends {@code response} once there is room, and returns false if the receiver is gone. */
    boolean sendResponse(Response response);

    /** Waits until {@link #sendResponse} would not, and returns false if the receiver is gone. */
    default boolean waitUntilWritable() {
      return true;
    }

    /**
     * Treats a receiver that has stopped reading as gone, and returns whether it did. Any thread
     * may call it.
     */
    default boolean evictIfStalled() {
      return false;
    }

    /** Runs {@code listener} when the receiver cancels. It must be set in the call's handler. */
    default void setCancellationListener(Runnable listener) {}

    void endStream();
  }

  public FeedService(SunlogNode node, NodeConfiguration configuration) {
    failures = new ServiceFailures(node);
    long heapBytes = ClientMemory.getHeapBytes(configuration.limits());
    // Reads and streams each have half of the scans, so neither waits for the other.
    int scanCount =
        Math.clamp(
            heapBytes / HEAP_BYTES_PER_SCAN / 2, 1, Math.max(MAX_CONCURRENT_READS, MAX_STREAMS));
    reader = new FeedReader(node, configuration, pagePermits, new Semaphore(scanCount, true));
    // A stream at the feed's end does not wait for those that catch up either.
    int liveScanCount = Math.max(1, scanCount / 2);
    streamReader = createStreamReader(node, configuration, Math.max(1, scanCount - liveScanCount));
    liveStreamReader = createStreamReader(node, configuration, liveScanCount);
  }

  private static FeedReader createStreamReader(
      SunlogNode node, NodeConfiguration configuration, int scanCount) {
    return new FeedReader(
        node,
        configuration,
        new Semaphore(MAX_ENCODING_THREADS, true),
        new Semaphore(scanCount, true));
  }

  /** Applies {@code converter} to {@code page} on a feed thread. */
  public <T> CompletableFuture<T> convertPage(Response page, Function<Response, T> converter) {
    return CompletableFuture.supplyAsync(
        () -> {
          pagePermits.acquireUninterruptibly();
          try {
            return converter.apply(page);
          } finally {
            pagePermits.release();
          }
        },
        conversionThreads);
  }

  /** Sends pages to {@code subscriber} until it is gone or a response is not OK. */
  public void streamPages(ReadLogRequest request, Subscriber subscriber, MemoryAccount account) {
    Response.Builder refusal;
    try {
      ReadLogRequest validated = validateRequest(request);
      startStream(
          new FeedStream(streamReader, liveStreamReader, validated, account), subscriber, account);
      return;
    } catch (IllegalArgumentException invalid) {
      refusal = Responses.createInvalid(invalid);
    } catch (RejectedExecutionException full) {
      refusal =
          failures.recordOverload("the replica already serves " + MAX_STREAMS + " feed streams");
    }
    subscriber.sendResponse(refusal.build());
    subscriber.endStream();
  }

  /** Throws {@link RejectedExecutionException} if {@link #MAX_STREAMS} are being read. */
  private synchronized void startStream(
      FeedStream stream, Subscriber subscriber, MemoryAccount account) {
    if (subscribers.size() == MAX_STREAMS) {
      subscribers.remove(
          subscribers.stream()
              .filter(Subscriber::evictIfStalled)
              .findFirst()
              .orElseThrow(RejectedExecutionException::new));
    }
    streamThreads.execute(
        () -> {
          try {
            stream.sendPages(subscriber);
          } catch (RuntimeException | Error failure) {
            account.failConnection(failure);
          } finally {
            removeSubscriber(subscriber);
          }
        });
    subscribers.add(subscriber);
    subscriber.setCancellationListener(
        () -> {
          stream.cancelStream();
          removeSubscriber(subscriber);
        });
  }

  private synchronized void removeSubscriber(Subscriber subscriber) {
    subscribers.remove(subscriber);
  }

  /** Replies with one page, or throws {@link IllegalArgumentException}. */
  void readPage(
      ReadLogRequest request,
      MemoryAccount.Charge pageCharge,
      Consumer<Response.Builder> callback) {
    ReadLogRequest validated = validateRequest(request);
    if (conversionThreads.getQueue().size() >= MAX_CONCURRENT_READS) {
      refuseRead(callback);
      return;
    }
    try {
      readThreads.execute(
          () -> callback.accept(EncodedFields.encodePage(reader.readPage(validated, pageCharge))));
    } catch (RejectedExecutionException full) {
      refuseRead(callback);
    }
  }

  @Override
  public void close() {
    reader.close();
    streamReader.close();
    liveStreamReader.close();
    conversionThreads.shutdown();
    readThreads.shutdown();
    streamThreads.shutdown();
  }

  private void refuseRead(Consumer<Response.Builder> callback) {
    callback.accept(
        failures.recordOverload(
            "the replica already serves " + MAX_CONCURRENT_READS + " feed reads"));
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
        createThreadFactory(namePrefix));
  }

  private static ThreadFactory createThreadFactory(String namePrefix) {
    return Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
  }
}
