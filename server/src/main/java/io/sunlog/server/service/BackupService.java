package io.sunlog.server.service;

import io.sunlog.api.v1.BackupChunk;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Limits;
import io.sunlog.node.FeedUnavailableException;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.OnlineBackup;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.archive.ArchiveSender;
import io.sunlog.node.archive.ChunkHash;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams backups, and the bases and feeds of archives, each from a thread of its own. */
public final class BackupService {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);
  private static final int DEFAULT_MIB_PER_SECOND = 32;
  private static final int MAX_FEED_COUNT = 8;

  private final SunlogNode node;
  private final ServiceFailures failures;
  private final Membership membership;
  private final ArchiveSender archive;

  /** A backup keeps the replaced pages of its state in memory until that is sent. */
  private final Semaphore statePermit = new Semaphore(1);

  private final Semaphore feedPermits = new Semaphore(MAX_FEED_COUNT);

  /** The client's end of a backup. One thread calls it. */
  public interface Receiver {
    /** Sends {@code response} once there is room, and returns false if the client is gone. */
    boolean sendResponse(Response response);

    void endStream();
  }

  @FunctionalInterface
  private interface Transfer {
    /** Returns the index at which the content ends. */
    long writeContent() throws IOException;
  }

  BackupService(SunlogNode node, NodeConfiguration configuration) {
    this.node = node;
    membership = configuration.membership();
    archive = new ArchiveSender(node, configuration, new InventoryFactory());
    failures = new ServiceFailures(node);
  }

  /** Sends a backup or its refusal to {@code subscriber}, without blocking. */
  public void streamBackup(BackupRequest request, Receiver subscriber) {
    Response.Builder refusal;
    try {
      Transfer transfer = createTransfer(request, subscriber);
      Semaphore permits = request.hasArchiveFeedFrom() ? feedPermits : statePermit;
      if (permits.tryAcquire()) {
        Thread.ofPlatform()
            .name("sunlog-backup")
            .daemon()
            .start(() -> runTransfer(transfer, request.hasArchiveFeedFrom(), permits, subscriber));
        return;
      }
      refusal =
          failures.recordOverload(
              request.hasArchiveFeedFrom()
                  ? "the replica is already sending its feed to " + MAX_FEED_COUNT + " archives"
                  : "the replica is already sending a backup");
    } catch (IllegalArgumentException invalid) {
      refusal = Responses.createInvalid(invalid);
    }
    subscriber.sendResponse(refusal.build());
    subscriber.endStream();
  }

  private Transfer createTransfer(BackupRequest request, Receiver subscriber) {
    Limits.checkRange("feed_from", request.getFeedFrom(), 0, Long.MAX_VALUE);
    Limits.checkRange("archive_feed_from", request.getArchiveFeedFrom(), 0, Long.MAX_VALUE);
    Limits.checkRange("max_mib_per_second", request.getMaxMibPerSecond(), 0, Integer.MAX_VALUE);
    long mibPerSecond =
        request.getMaxMibPerSecond() == 0 ? DEFAULT_MIB_PER_SECOND : request.getMaxMibPerSecond();
    long bytesPerSecond = mibPerSecond << 20;
    // An archive that yielded to replication would fall behind at the peak of a sale.
    BackupRate rate =
        request.hasArchiveFeedFrom()
            ? new BackupRate(bytesPerSecond, bytesPerSecond)
            : new BackupRate(bytesPerSecond);
    BackupOutput output = new BackupOutput(subscriber, rate, node::getStatus);
    return switch (request.getArchiveCase()) {
      case ARCHIVE_NOT_SET ->
          () -> OnlineBackup.writeBackup(node, membership, request.getFeedFrom(), output);
      case ARCHIVE_FEED_FROM -> () -> archive.sendFeed(request.getArchiveFeedFrom(), output);
      case ARCHIVE_KNOWN_CHUNKS -> {
        Set<ChunkHash> known =
            ChunkHash.decodeHashes(request.getArchiveKnownChunks().toByteArray());
        yield () -> archive.sendBase(known, bytesPerSecond, output);
      }
    };
  }

  private void runTransfer(
      Transfer transfer, boolean endless, Semaphore permits, Receiver subscriber) {
    Response.Builder lastResponse;
    try {
      long index = transfer.writeContent();
      LOGGER.info("Sent a backup at index {}", index);
      lastResponse =
          Responses.createOk()
              .setIndex(index)
              .setBackupChunk(BackupChunk.newBuilder().setLast(true));
    } catch (IOException | CompletionException e) {
      lastResponse =
          endless && e instanceof BackupOutput.DisconnectedException
              ? Responses.createOk()
              : translateFailure(e);
    } finally {
      permits.release();
    }
    subscriber.sendResponse(lastResponse.build());
    subscriber.endStream();
  }

  private Response.Builder translateFailure(Exception failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    String message = "the backup failed: " + cause.getMessage();
    LOGGER.warn("{}", message);
    return switch (failure) {
      // The node has counted the failure of a capture.
      case CompletionException _ -> Responses.createUnknown(Responses.TIMEOUT, message);
      case FeedUnavailableException _, BackupOutput.DisconnectedException _ ->
          failures.recordTimeout(message);
      default -> Responses.createUnknown(Responses.READ_FAILED, message + "; use another replica");
    };
  }
}
