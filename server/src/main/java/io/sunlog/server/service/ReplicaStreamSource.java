package io.sunlog.server.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.stream.ResumeToken;
import io.sunlog.server.stream.StreamSource;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.server.translation.Responses;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Feeds a replica's streams from its own change feed and its own reads. */
final class ReplicaStreamSource implements StreamSource, AutoCloseable {
  private final FeedReader reader;
  private final FeedTail tail;
  private final SeatLoader loader;
  private final FeedTranslator translator;
  private final String logTag;

  /** Each follower queues at most one page. */
  private final ThreadPoolExecutor catchUpThreads;

  /** {@code reader} has {@code scanCount} scan permits, and no other user. */
  ReplicaStreamSource(
      SunlogNode node, NodeConfiguration configuration, FeedReader reader, int scanCount) {
    this.reader = reader;
    tail = new FeedTail(node);
    loader = new SeatLoader(node, new RequestTranslator(configuration.clusterId()));
    translator = new FeedTranslator(configuration.clusterId(), configuration.membership());
    logTag =
        Hashing.crc32c()
            .hashString(configuration.clusterId() + " " + configuration.logId(), UTF_8)
            .toString();
    // The additional thread waits for a permit, which makes the running scans end early.
    catchUpThreads =
        new ThreadPoolExecutor(
            scanCount + 1,
            scanCount + 1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("sunlog-feed-stream-", 0).daemon().factory(),
            // After close(), the server is closing the connection that waits for the task.
            new ThreadPoolExecutor.DiscardPolicy());
    catchUpThreads.allowCoreThreadTimeOut(true);
  }

  @Override
  public CompletableFuture<Response> submitBarrier() {
    return reader.submitBarrier().thenApply(Response.Builder::build);
  }

  @Override
  public Subscription followSeats(String eventId, long resumeIndex, SeatListener listener) {
    return tail.addSubscriber(
        new SeatSubscriber(
            eventId, new ResumeToken(resumeIndex, logTag), loader, listener, tail::wakeThread));
  }

  @Override
  public Subscription followLog(LogListener listener) {
    return tail.addSubscriber(new LogSubscriber(translator, listener));
  }

  @Override
  public CompletableFuture<Optional<Response>> readPage(
      ReadLogRequest request, long committedIndex, MemoryAccount.Charge charge) {
    return CompletableFuture.supplyAsync(
        () ->
            Optional.of(charge)
                .filter(_ -> !charge.getAccount().isClosed())
                .map(_ -> Responses.createOk().setIndex(committedIndex))
                .map(header -> reader.scanPage(request, header, charge).build())
                .filter(page -> !FeedReader.isCapacityRefusal(page)),
        catchUpThreads);
  }

  @Override
  public void close() {
    tail.close();
    loader.close();
    reader.close();
    catchUpThreads.shutdown();
  }
}
