package io.sunlog.server.service;

import io.sunlog.api.v1.BackupChunk;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.inventory.Limits;
import io.sunlog.node.OnlineBackup;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams one backup at a time, from a thread of its own. */
public final class BackupService {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);
  private static final int DEFAULT_MIB_PER_SECOND = 32;

  private final SunlogNode node;
  private final ServiceFailures failures;
  private final Membership membership;

  /** A backup keeps the replaced pages of its state in memory until that is sent. */
  private final Semaphore permit = new Semaphore(1);

  /** The client's end of a backup. One thread calls it. */
  public interface Receiver {
    /** Sends {@code response} once there is room, and returns false if the client is gone. */
    boolean sendResponse(Response response);

    void endStream();
  }

  BackupService(SunlogNode node, Membership membership) {
    this.membership = membership;
    this.node = node;
    failures = new ServiceFailures(node);
  }

  /** Sends a backup or its refusal to {@code subscriber}, without blocking. */
  public void streamBackup(BackupRequest request, Receiver subscriber) {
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

  private void runBackup(BackupRequest request, Receiver subscriber) {
    long mibPerSecond =
        request.getMaxMibPerSecond() == 0 ? DEFAULT_MIB_PER_SECOND : request.getMaxMibPerSecond();
    Response.Builder lastResponse;
    try {
      long index =
          OnlineBackup.writeBackup(
              node,
              membership,
              request.getFeedFrom(),
              new BackupOutput(subscriber, mibPerSecond << 20, node::getStatus));
      LOGGER.info("Sent a backup at index {}", index);
      lastResponse =
          Responses.createOk()
              .setIndex(index)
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
      permit.release();
    }
    subscriber.sendResponse(lastResponse.build());
    subscriber.endStream();
  }
}
