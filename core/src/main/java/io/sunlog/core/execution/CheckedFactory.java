package io.sunlog.core.execution;

import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** Fails a restore in which {@code factory} omits a part of the snapshot. */
public record CheckedFactory(StateMachineFactory factory) implements StateMachineFactory {
  @Override
  public StateMachine createEmpty() {
    return factory.createEmpty();
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    CheckedInputStream content = new ContentStream(input);
    StateMachine restored = factory.restoreSnapshot(new DataInputStream(content));
    long unreadBytes = content.transferTo(OutputStream.nullOutputStream());
    // A state that writes the same snapshot again has omitted only a trailer.
    if (unreadBytes > 0 && computeChecksum(restored) != content.getChecksum().getValue()) {
      throw new IOException(
          "restoreSnapshot left the last "
              + unreadBytes
              + " bytes of the snapshot unread; it must read all that Snapshot.writeTo wrote");
    }
    return restored;
  }

  private static long computeChecksum(StateMachine stateMachine) throws IOException {
    CheckedOutputStream output =
        new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
    stateMachine.captureSnapshot().writeTo(new DataOutputStream(output));
    return output.getChecksum().getValue();
  }

  /**
   * A buffering decoder, such as gzip's, does not fill its buffer again for a trailer alone. So no
   * read of a whole buffer ends within the last {@code TAIL_BYTES}, unless it includes them all.
   */
  private static final class ContentStream extends CheckedInputStream {
    private static final int MIN_BUFFER_BYTES = 512;
    private static final int TAIL_BYTES = 64;

    ContentStream(DataInputStream input) {
      super(input, new CRC32C());
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int remainingBytes = length < MIN_BUFFER_BYTES ? 0 : available();
      if (remainingBytes == 0) {
        return super.read(buffer, offset, length);
      }
      if (remainingBytes > length) {
        return super.read(buffer, offset, Math.min(length, remainingBytes - TAIL_BYTES));
      }
      // One read of the underlying stream may end at a boundary between its blocks.
      int byteCount = in.readNBytes(buffer, offset, remainingBytes);
      getChecksum().update(buffer, offset, byteCount);
      return byteCount;
    }

    /** The caller of the factory owns the underlying stream. */
    @Override
    public void close() {}
  }
}
