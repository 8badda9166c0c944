package io.sunlog.server.service;

import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.network.ClientMemory;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.stream.StreamSource;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.FeedTranslator;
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

  /** The threads that convert pages at once, for reads, and for streams that catch up. */
  private static final int MAX_ENCODING_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);

  /** A scan holds up to 6 MiB of records and entries before its page is charged. */
  private static final long HEAP_BYTES_PER_SCAN = 64L << 20;

  private final Semaphore pagePermits = new Semaphore(MAX_ENCODING_THREADS, true);
  private final ServiceFailures failures;
  private final FeedReader reader;
  private final ReplicaStreamSource streamSource;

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

  public FeedService(SunlogNode node, NodeConfiguration configuration) {
    failures = new ServiceFailures(node);
    long heapBytes = ClientMemory.getHeapBytes(configuration.limits());
    // Reads and streams each have half of the scans, so neither waits for the other.
    int scanCount = Math.clamp(heapBytes / HEAP_BYTES_PER_SCAN / 2, 1, MAX_CONCURRENT_READS);
    reader = new FeedReader(node, configuration, pagePermits, new Semaphore(scanCount, true));
    FeedReader streamReader =
        new FeedReader(
            node,
            configuration,
            new Semaphore(MAX_ENCODING_THREADS, true),
            new Semaphore(scanCount, true));
    streamSource = new ReplicaStreamSource(node, configuration, streamReader, scanCount);
  }

  StreamSource getStreamSource() {
    return streamSource;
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

  /** Replies with one page, or throws {@link IllegalArgumentException}. */
  void readPage(
      ReadLogRequest request,
      MemoryAccount.Charge pageCharge,
      Consumer<Response.Builder> callback) {
    ReadLogRequest validated = FeedTranslator.validateRequest(request);
    if (validated.getIndexOnly()) {
      var _ =
          reader.readEmptyPage(validated).thenApply(EncodedFields::encodePage).thenAccept(callback);
      return;
    }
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
    streamSource.close();
    conversionThreads.shutdown();
    readThreads.shutdown();
  }

  private void refuseRead(Consumer<Response.Builder> callback) {
    callback.accept(
        failures.recordOverload(
            "the replica already serves " + MAX_CONCURRENT_READS + " feed reads"));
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
