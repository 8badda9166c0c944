package io.sunlog.simulator.disk;

import io.sunlog.node.storage.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Rewrites file headers as an earlier release wrote them. */
public final class FormatVersions {
  private FormatVersions() {}

  /** Sets the format version of every file whose name starts with {@code namePrefix}. */
  public static void setVersion1(MemoryFileSystem disk, String namePrefix) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.startsWith(namePrefix)) {
        try (FileSystem.File file = disk.openFile(name)) {
          ByteBuffer content = ByteBuffer.allocate(disk.getFileSize(name));
          file.read(content, 0);
          CRC32C checksum = new CRC32C();
          checksum.update(content.putInt(12, 1).limit(8 + content.getInt(0)).position(8));
          file.write(content.putInt(4, (int) checksum.getValue()).rewind(), 0);
        }
      }
    }
  }
}
