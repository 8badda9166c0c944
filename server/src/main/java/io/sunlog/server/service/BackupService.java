package io.sunlog.server.service;

import io.sunlog.api.v1.BackupChunk;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.core.quorum.Membership;
import io.sunlog.inventory.Limits;
import io.sunlog.node.BackupWriter;
import io.sunlog.node.FeedPage;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams one backup at a time, from a thread of its own. */
public final class BackupService {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);
  private static final int DEFAULT_MIB_PER_SECOND = 32;
  private static final int FEED_PAGE_BYTES = 256 << 10;
  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FEED_POLL_INTERVAL = Duration.ofMillis(10);

  private final SunlogNode node;
  private final ServiceFailures failures;
  private final Membership membership;

  /** A backup keeps the replaced pages of its state in memory until that is sent. */
  private final Semaphore permit = new Semaphore(1);

  BackupService(SunlogNode node, Membership membership) {
    this.membership = membership;
    this.node = node;
    failures = new ServiceFailures(node);
  }

  /** Sends a backup or its refusal to {@code subscriber}, without blocking. */
  public void streamBackup(BackupRequest request, FeedService.Subscriber subscriber) {
    Response.Builder refusal;
    try {
      Limits.checkRange("feed_from", request.getFeedFrom(), 0, Long.MAX_VALUE);
      Limits.checkRange("max_mib_per_second", request.getMaxMibPerSecond(), 0, Integer.MAX_VALUE);
      if (permit.tryAcquire()) {
        Thread.ofPlatform()
            .name("sunlog-backup")
            .daemon()
            .start(() -> runBackup(request, subscriber));
        return;
      }
      refusal = failures.recordOverload("the replica is already sending a backup");
    } catch (IllegalArgumentException invalid) {
      refusal = Responses.createInvalid(invalid);
    }
    subscriber.sendResponse(refusal.build());
    subscriber.endStream();
  }

  private void runBackup(BackupRequest request, FeedService.Subscriber subscriber) {
    long mibPerSecond =
        request.getMaxMibPerSecond() == 0 ? DEFAULT_MIB_PER_SECOND : request.getMaxMibPerSecond();
    Response.Builder lastResponse;
    try {
      node.pinFeed(request.getFeedFrom());
      BackupWriter writer =
          BackupWriter.startFile(
              node.captureBackup().join(),
              new BackupOutput(subscriber, mibPerSecond << 20, node::getStatus));
      writer.writeFeed(membership, this::readFeedPage, Math.max(1, request.getFeedFrom()));
      writer.finishFile();
      LOGGER.info("Sent a backup at index {}", writer.getLastIndex());
      lastResponse =
          Responses.createOk()
              .setIndex(writer.getLastIndex())
              .setBackupChunk(BackupChunk.newBuilder().setLast(true));
    } catch (IOException | CompletionException e) {
      String message =
          "the backup failed: " + Objects.requireNonNullElse(e.getCause(), e).getMessage();
      LOGGER.warn("{}", message);
      // The node has counted a failure of captureBackup.
      lastResponse =
          e instanceof CompletionException
              ? Responses.createUnknown(Responses.TIMEOUT, message)
              : failures.recordTimeout(message);
    } finally {
      node.pinFeed(Long.MAX_VALUE);
      permit.release();
    }
    subscriber.sendResponse(lastResponse.build());
    subscriber.endStream();
  }

  /** Reads one page, after the feed, which is written behind the state, has reached it. */
  private FeedPage readFeedPage(long fromIndex) throws IOException {
    node.pinFeed(fromIndex);
    long deadlineNanos = System.nanoTime() + FEED_TIMEOUT.toNanos();
    while (node.getLastFeedIndex() < fromIndex && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(FEED_POLL_INTERVAL.toNanos());
    }
    return node.readFeed(fromIndex, FeedReader.MAX_LIMIT, FEED_PAGE_BYTES);
  }
}
