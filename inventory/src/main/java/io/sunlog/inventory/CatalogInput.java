package io.sunlog.inventory;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the {@link EventEntry} records of a stored catalog, without a copy of it in memory. */
final class CatalogInput {
  /** Exceeds a record with the longest id, region and group. */
  private static final int MAX_ENTRY_BYTES = 1024;

  private static final int BUFFER_BYTES = 64 << 10;

  private final InputStream input;
  private byte[] buffer = {};
  private final ByteReader reader = new ByteReader().moveTo(buffer, 0);

  CatalogInput(InputStream input) {
    this.input = input;
  }

  /** Returns null at the end of the stream. */
  @Nullable EventEntry readEntry() throws IOException {
    int keptBytes = buffer.length - reader.getPosition();
    if (keptBytes < MAX_ENTRY_BYTES) {
      byte[] added = input.readNBytes(BUFFER_BYTES);
      buffer = Arrays.copyOfRange(buffer, reader.getPosition(), buffer.length + added.length);
      System.arraycopy(added, 0, buffer, keptBytes, added.length);
      reader.moveTo(buffer, 0);
    }
    return buffer.length == 0 ? null : EventEntry.readFrom(reader);
  }
}
