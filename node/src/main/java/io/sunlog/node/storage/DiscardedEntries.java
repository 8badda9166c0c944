package io.sunlog.node.storage;

import io.sunlog.core.model.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The files with the clients' entries that were removed from the log. The replica did not know them
 * as committed, but after a rollback elsewhere they can be an acknowledged write's last copy.
 */
public final class DiscardedEntries {
  static final int MAX_FILE_COUNT = 256;
  private static final long MAX_TOTAL_BYTES = 256L << 20;

  private DiscardedEntries() {}

  /**
   * Saves {@code entries} durably in a new file, and deletes the oldest files beyond the bounds.
   */
  static void saveEntries(FileSystem fileSystem, List<LogEntry> entries) throws IOException {
    List<Long> numbers = FileKind.DISCARDED.findNumbers(fileSystem.listFiles());
    String name = FileKind.DISCARDED.getName(numbers.isEmpty() ? 1 : numbers.getLast() + 1);
    long totalBytes;
    try (TemporaryFile file = new TemporaryFile(fileSystem, name)) {
      file.appendBytes(FileKind.DISCARDED.encodeHeader((long) entries.size()));
      file.appendBytes(encodeEntries(entries));
      file.publishAs(name);
      totalBytes = file.getSize();
    }
    int fileCount = 1;
    for (long number : numbers.reversed()) {
      String olderName = FileKind.DISCARDED.getName(number);
      try (FileSystem.File older = fileSystem.openFile(olderName)) {
        totalBytes += older.getSize();
      }
      if (++fileCount > MAX_FILE_COUNT || totalBytes > MAX_TOTAL_BYTES) {
        fileSystem.deleteFile(olderName);
      }
    }
  }

  /** Passes the readable entries to {@code consumer}, oldest file first, and returns the damage. */
  public static List<String> readEntries(FileSystem fileSystem, Consumer<LogEntry> consumer)
      throws IOException {
    List<String> damage = new ArrayList<>();
    for (long number : FileKind.DISCARDED.findNumbers(fileSystem.listFiles())) {
      String name = FileKind.DISCARDED.getName(number);
      String path = fileSystem.getPath(name);
      try (FileSystem.File file = fileSystem.openFile(name)) {
        ByteBuffer fields = FileKind.DISCARDED.readHeader(file, path);
        if (fields == null) {
          damage.add(path + " is corrupt at offset 0");
          continue;
        }
        RecordReader reader =
            new RecordReader(file, FileKind.HEADER_BYTES + Long.BYTES, file.getSize());
        for (long remaining = fields.getLong(); remaining > 0; remaining--) {
          long offset = reader.getOffset();
          ByteBuffer body = reader.readRecord();
          if (body == null) {
            damage.add(path + " is corrupt at offset " + offset);
            break;
          }
          consumer.accept(LogEntry.wrap(Records.readBytes(body, body.remaining())));
        }
      }
    }
    return damage;
  }

  /** One buffer takes one fsync, for which the log's next write waits. */
  private static ByteBuffer encodeEntries(List<LogEntry> entries) {
    ByteBuffer records =
        ByteBuffer.allocate(
            entries.stream()
                .mapToInt(entry -> Records.HEADER_BYTES + entry.getEncoded().length)
                .sum());
    for (LogEntry entry : entries) {
      int start = Records.beginRecord(records);
      Records.endRecord(records.put(entry.getEncoded()), start);
    }
    return records.flip();
  }
}
