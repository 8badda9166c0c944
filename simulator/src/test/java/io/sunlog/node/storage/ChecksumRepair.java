package io.sunlog.node.storage;

import io.sunlog.core.model.log.LogPosition;
import java.nio.ByteBuffer;

/** Recomputes the checksums of an edited file, so that recovery parses its content. */
final class ChecksumRepair {
  private ChecksumRepair() {}

  static void repairFile(String name, byte[] content) {
    ByteBuffer file = ByteBuffer.wrap(content);
    if (name.startsWith(FileKind.LOG.getName())) {
      repairRecord(file, 0);
      repairFrames(file, Long.parseLong(name.substring(FileKind.LOG.getName().length())));
    } else if (name.startsWith(FileKind.SNAPSHOT_DATA.getName())) {
      repairRecord(file, 0);
      repairBlocks(file);
    } else {
      repairRecords(file, 0);
    }
  }

  private static void repairBlocks(ByteBuffer file) {
    int offset = SnapshotDataFile.HEADER_BYTES;
    for (int block = 0; offset + Integer.BYTES < file.limit(); block++) {
      int endOffset = Math.min(offset + SnapshotDataFile.BLOCK_BYTES, file.limit());
      long salt = file.getLong(SnapshotDataFile.HEADER_BYTES - Long.BYTES);
      new SnapshotDataFile(0, LogPosition.ORIGIN, salt, 0)
          .encodeBlocks(
              file.duplicate().position(offset).limit(endOffset - Integer.BYTES),
              block,
              file.duplicate().position(offset));
      offset = endOffset;
    }
  }

  private static void repairFrames(ByteBuffer file, long segment) {
    int offset = LogFormat.FIRST_FRAME_OFFSET;
    while (offset + LogFormat.FRAME_HEADER_BYTES <= file.limit()) {
      int length = file.getInt(offset + Integer.BYTES);
      if (length <= 0 || length > file.limit() - offset - LogFormat.FRAME_HEADER_BYTES) {
        return;
      }
      ByteBuffer frame = file.slice(offset, LogFormat.FRAME_HEADER_BYTES + length);
      repairRecords(frame, LogFormat.FRAME_HEADER_BYTES);
      LogFormat.finishFrame(frame.position(frame.limit()), segment, offset);
      offset += frame.limit();
    }
  }

  private static void repairRecords(ByteBuffer buffer, int startOffset) {
    int offset = startOffset;
    while (offset >= 0) {
      offset = repairRecord(buffer, offset);
    }
  }

  /** Returns the offset after the record, or -1 if its length is invalid. */
  private static int repairRecord(ByteBuffer buffer, int offset) {
    int availableBytes = buffer.limit() - offset - Records.HEADER_BYTES;
    int length = availableBytes > 0 ? buffer.getInt(offset) : 0;
    if (length <= 0 || length > availableBytes) {
      return -1;
    }
    Records.endRecord(buffer.position(offset + Records.HEADER_BYTES + length), offset);
    return buffer.position();
  }
}
