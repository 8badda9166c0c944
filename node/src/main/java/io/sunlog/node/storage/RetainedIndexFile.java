package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads the first feed index that the retention of a directory of version 3 had not deleted. */
final class RetainedIndexFile {
  static final String NAME = FileKind.RETAINED_INDEX.getName();
  static final int FIRST_FORMAT_VERSION = 3;

  private RetainedIndexFile() {}

  /** Returns 1 if the file is missing, unreadable or corrupt. */
  static long readIndex(FileSystem fileSystem) throws IOException {
    try {
      ByteBuffer fields = FileKind.RETAINED_INDEX.readOptionalHeader(fileSystem);
      return fields == null ? 1 : Math.max(1, fields.getLong());
    } catch (FileKind.VersionException _) {
      return 1;
    }
  }
}
