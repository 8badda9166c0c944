package io.sunlog.server.service;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.BackupChunk;
import io.sunlog.api.v1.Response;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.backup.Backup;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams one backup at a time, from a thread of its own. */
public final class BackupService {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  private final SunlogNode node;

  /** A backup keeps the replaced pages of its state in memory for as long as it runs. */
  private final Semaphore permit = new Semaphore(1);

  BackupService(SunlogNode node) {
    this.node = node;
  }

  /** Sends a backup or its refusal to {@code subscriber}, without blocking. */
  public void streamBackup(FeedService.Subscriber subscriber) {
    if (permit.tryAcquire()) {
      Thread.ofPlatform().name("sunlog-backup").daemon().start(() -> runBackup(subscriber));
    } else {
      subscriber.sendResponse(
          Responses.createUnknown(Responses.OVERLOADED, "the replica is already sending a backup")
              .build());
      subscriber.endStream();
    }
  }

  private void runBackup(FeedService.Subscriber subscriber) {
    Response.Builder lastResponse;
    try {
      Backup backup = node.captureBackup().join();
      backup.writeTo(new ChunkOutput(subscriber));
      LOGGER.info("Sent a backup at index {}", backup.image().index());
      lastResponse =
          Responses.createOk()
              .setIndex(backup.image().index())
              .setBackupChunk(BackupChunk.newBuilder().setLast(true));
    } catch (IOException | CompletionException e) {
      String message =
          "the backup failed: " + Objects.requireNonNullElse(e.getCause(), e).getMessage();
      LOGGER.warn("{}", message);
      lastResponse = Responses.createUnknown(Responses.TIMEOUT, message);
    } finally {
      permit.release();
    }
    subscriber.sendResponse(lastResponse.build());
    subscriber.endStream();
  }

  private static final class ChunkOutput extends OutputStream {
    private final FeedService.Subscriber subscriber;

    ChunkOutput(FeedService.Subscriber subscriber) {
      this.subscriber = subscriber;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int sentBytes = 0; sentBytes < length; sentBytes += MAX_CHUNK_BYTES) {
        ByteString data =
            ByteString.copyFrom(
                bytes, offset + sentBytes, Math.min(MAX_CHUNK_BYTES, length - sentBytes));
        if (!subscriber.sendResponse(
            Responses.createOk().setBackupChunk(BackupChunk.newBuilder().setData(data)).build())) {
          throw new IOException("the client has disconnected or stopped reading");
        }
      }
    }
  }
}
