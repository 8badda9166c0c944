package io.sunlog.statemachine;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A temporary file for the changes that a {@link Pager} can keep neither in memory nor in a
 * snapshot yet. It is not durable, because the log has those changes. Any thread may use it.
 */
public interface SpillFile {
  /** Returns the path, for messages. */
  String getPath();

  /** Writes the remaining bytes of {@code source}. It creates the file if that does not exist. */
  void writeBytes(ByteBuffer source, long position) throws IOException;

  /** Fills {@code target}, which stays partly empty if the file ends first. */
  void readBytes(ByteBuffer target, long position) throws IOException;

  /** Deletes the file if it exists. No write may run at the same time. */
  void deleteFile() throws IOException;
}
