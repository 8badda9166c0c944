package io.sunlog.server.service;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.BackupChunk;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Sends a backup in chunks, at a rate that leaves the network and the disk to commits. */
final class BackupOutput extends OutputStream {
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** How much of a pause, such as a read of the feed, the following chunks may make up. */
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final FeedService.Subscriber subscriber;
  private final long maxBytesPerSecond;
  private long nextChunkNanos = System.nanoTime();

  BackupOutput(FeedService.Subscriber subscriber, long maxBytesPerSecond) {
    this.subscriber = subscriber;
    this.maxBytesPerSecond = maxBytesPerSecond;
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
        throw new IOException("the client has disconnected or stopped reading");
      }
    }
  }

  private void waitForCredit(int byteCount) {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(nextChunkNanos - nowNanos, -MAX_BURST_NANOS);
    nextChunkNanos =
        nowNanos + delayNanos + TimeUnit.SECONDS.toNanos(byteCount) / maxBytesPerSecond;
    LockSupport.parkNanos(delayNanos);
  }
}
