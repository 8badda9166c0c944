package io.sunlog.server.service;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.BackupChunk;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Sends a backup in chunks, at a rate that leaves the network and the disk to commits. */
final class BackupOutput extends OutputStream {
  private static final int MAX_CHUNK_BYTES = 16 << 10;

  /** How much of a pause, such as a read of the feed, the following chunks may make up. */
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The client is gone. */
  static final class DisconnectedException extends IOException {
    private static final long serialVersionUID = 1;

    DisconnectedException() {
      super("the client has disconnected or stopped reading");
    }
  }

  private final BackupService.Receiver subscriber;
  private final BackupRate rate;
  private final Supplier<ReplicaStatus> statusSupplier;
  private long nextUpdateNanos = System.nanoTime();
  private boolean paced;
  private long nextChunkNanos = System.nanoTime();

  BackupOutput(
      BackupService.Receiver subscriber, BackupRate rate, Supplier<ReplicaStatus> statusSupplier) {
    this.subscriber = subscriber;
    this.statusSupplier = statusSupplier;
    this.rate = rate;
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
      waitForCredit(data.size());
      if (!subscriber.sendResponse(
          Responses.createOk().setBackupChunk(BackupChunk.newBuilder().setData(data)).build())) {
        throw new DisconnectedException();
      }
    }
  }

  private void waitForCredit(int byteCount) {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(nextChunkNanos - nowNanos, -MAX_BURST_NANOS);
    paced |= delayNanos > 0;
    if (nowNanos - nextUpdateNanos >= 0) {
      ReplicaStatus status = statusSupplier.get();
      rate.updateRate(status.peers(), status.self(), paced, nowNanos);
      nextUpdateNanos = nowNanos + Timeouts.HEARTBEAT_INTERVAL_NANOS;
      paced = false;
    }
    nextChunkNanos = nowNanos + delayNanos + (long) (byteCount * 1e9 / rate.getBytesPerSecond());
    LockSupport.parkNanos(delayNanos);
  }
}
