package io.sunlog.core.execution.machine;

import io.sunlog.core.model.support.Digests;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Arrays;

/** Fails a restore in which {@code factory} omits a part of the snapshot. */
public record CheckedFactory(StateMachineFactory factory) implements StateMachineFactory {
  @Override
  public StateMachine createEmpty() {
    return factory.createEmpty();
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    MessageDigest digest = Digests.createSha256();
    InputStream content = new ContentStream(new DigestInputStream(input, digest));
    StateMachine restored = factory.restoreSnapshot(new DataInputStream(content));
    long unreadBytes = content.transferTo(OutputStream.nullOutputStream());
    // A state that writes the same snapshot again has omitted only a trailer.
    if (unreadBytes > 0
        && !Arrays.equals(Digests.computeDigest(restored.captureSnapshot()), digest.digest())) {
      throw new IOException(
          "restoreSnapshot left the last "
              + unreadBytes
              + " bytes of the snapshot unread; it must read all that Snapshot.writeTo wrote");
    }
    return restored;
  }

  /**
   * A buffering decoder, such as gzip's, does not fill its buffer again for a trailer alone. So no
   * read of a whole buffer ends within the last {@code TAIL_BYTES}, unless it includes them all. It
   * reads skipped bytes, and never closes {@code input}.
   */
  private static final class ContentStream extends InputStream {
    private static final int MIN_BUFFER_BYTES = 512;
    private static final int TAIL_BYTES = 64;

    private final InputStream input;

    ContentStream(InputStream input) {
      this.input = input;
    }

    @Override
    public int available() throws IOException {
      return input.available();
    }

    @Override
    public int read() throws IOException {
      return input.read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int remainingBytes = length < MIN_BUFFER_BYTES ? 0 : available();
      if (remainingBytes == 0) {
        return input.read(buffer, offset, length);
      }
      if (remainingBytes > length) {
        return input.read(buffer, offset, Math.min(length, remainingBytes - TAIL_BYTES));
      }
      // One read may end at a boundary between the blocks of input.
      return input.readNBytes(buffer, offset, remainingBytes);
    }
  }
}
