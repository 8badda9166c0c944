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
    CheckedInputStream content = new CheckedInputStream(input, new CRC32C());
    StateMachine restored = factory.restoreSnapshot(new DataInputStream(content));
    long unreadBytes = content.transferTo(OutputStream.nullOutputStream());
    // A decoder may omit a trailer, such as gzip's. The state then writes the same snapshot again.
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
}
