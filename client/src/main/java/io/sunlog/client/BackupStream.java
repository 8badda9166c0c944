package io.sunlog.client;

import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;

/** The bytes of a {@code StreamBackup} call, for one thread. */
public final class BackupStream extends InputStream {
  private final Endpoint endpoint;
  private final PageSource chunks;
  private final Duration silenceTimeout;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private long index = -1;

  BackupStream(Endpoint endpoint, PageSource chunks, Duration silenceTimeout) {
    this.endpoint = endpoint;
    this.chunks = chunks;
    this.silenceTimeout = silenceTimeout;
  }

  /** Returns the log index of the backup, or -1 before its end. */
  public long getIndex() {
    return index;
  }

  @Override
  public int read() throws InterruptedIOException {
    return fillBuffer() ? Byte.toUnsignedInt(chunk.get()) : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws InterruptedIOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int byteCount = Math.min(length, chunk.remaining());
    chunk.get(bytes, offset, byteCount);
    return byteCount;
  }

  @Override
  public void close() {
    chunks.close();
  }

  /** Returns false at the end of the stream. */
  private boolean fillBuffer() throws InterruptedIOException {
    while (!chunk.hasRemaining() && index < 0) {
      Response response = takeResponse();
      if (!response.hasBackupChunk()) {
        throw new SunlogException(response);
      }
      chunk = response.getBackupChunk().getData().asReadOnlyByteBuffer();
      index = response.getBackupChunk().getLast() ? response.getIndex() : -1;
    }
    return chunk.hasRemaining();
  }

  private Response takeResponse() throws InterruptedIOException {
    try {
      Response response = chunks.pollResponse(silenceTimeout.toNanos());
      return response != null
          ? response
          : Responses.createUnknown(
              "timeout",
              "%s sent no part of the backup within %d ms"
                  .formatted(endpoint, silenceTimeout.toMillis()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the backup was interrupted");
    }
  }
}
