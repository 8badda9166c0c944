package io.sunlog.node.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.node.codec.MalformedMessageException;
import io.sunlog.node.codec.WireReader;
import io.sunlog.node.codec.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code snapshot-I}: the ranges of data files that, in order, form its content.
 *
 * <p>One record follows the header. It lists the data files (number, term, index, salt, content
 * size) and then the ranges (file number, offset, length), each list after its length. The salt has
 * 8 bytes, and the other numbers are unsigned LEB128.
 */
final class SnapshotManifest {
  private static final int RECORD_OFFSET = FileKind.HEADER_BYTES + 2 * Long.BYTES;

  /** A range of the content of the data file {@code fileNumber}. */
  record Extent(long fileNumber, long offset, long length) {}

  private final LogPosition position;
  private final Map<Long, SnapshotDataFile> files = new TreeMap<>();
  private final List<Extent> extents = new ArrayList<>();

  /** For each extent, the offset in the snapshot's content at which it ends. */
  private final long[] endOffsets;

  /** Merges adjacent {@code ranges}, and keeps those of {@code dataFiles} that they use. */
  SnapshotManifest(
      LogPosition position, List<Extent> ranges, Map<Long, SnapshotDataFile> dataFiles) {
    this.position = position;
    for (Extent range : ranges) {
      Extent last = extents.isEmpty() ? null : extents.getLast();
      if (last != null
          && last.fileNumber() == range.fileNumber()
          && last.offset() + last.length() == range.offset()) {
        extents.set(
            extents.size() - 1,
            new Extent(last.fileNumber(), last.offset(), last.length() + range.length()));
      } else if (range.length() > 0) {
        extents.add(range);
        files.put(range.fileNumber(), Objects.requireNonNull(dataFiles.get(range.fileNumber())));
      }
    }
    endOffsets = new long[extents.size()];
    for (int index = 0; index < endOffsets.length; index++) {
      endOffsets[index] = getStartOffset(index) + extents.get(index).length();
    }
  }

  LogPosition getPosition() {
    return position;
  }

  String getName() {
    return FileKind.SNAPSHOT.getName(position.index());
  }

  /** Returns the data files by ascending number. */
  Map<Long, SnapshotDataFile> getFiles() {
    return files;
  }

  List<Extent> getExtents() {
    return extents;
  }

  long getContentBytes() {
    return getStartOffset(endOffsets.length);
  }

  /** Returns the single data file as which the snapshot is transferred. */
  SnapshotDataFile getTransferFile() {
    return new SnapshotDataFile(
        0, position, files.values().stream().toList().hashCode(), getContentBytes());
  }

  SnapshotDescriptor getDescriptor() {
    return new SnapshotDescriptor(position, getTransferFile().getSizeBytes());
  }

  /** Returns the rest of the extent with the snapshot's byte {@code contentOffset}. */
  Extent findExtent(long contentOffset) {
    int index = Arrays.binarySearch(endOffsets, contentOffset);
    index = index >= 0 ? index + 1 : -index - 1;
    Extent extent = extents.get(index);
    long skippedBytes = contentOffset - getStartOffset(index);
    return new Extent(
        extent.fileNumber(), extent.offset() + skippedBytes, extent.length() - skippedBytes);
  }

  ByteBuffer encodeFile() {
    ByteBuf output = Unpooled.buffer();
    output.writeBytes(FileKind.SNAPSHOT.encodeHeader(position.term(), position.index()));
    output.writeZero(Records.HEADER_BYTES);
    WireWriter writer = new WireWriter(output);
    writer.writeVarLong(files.size());
    for (SnapshotDataFile file : files.values()) {
      writer.writeVarLong(file.number());
      writer.writeVarLong(file.position().term());
      writer.writeVarLong(file.position().index());
      writer.writeFixedLong(file.salt());
      writer.writeVarLong(file.contentBytes());
    }
    writer.writeVarLong(extents.size());
    for (Extent extent : extents) {
      writer.writeVarLong(extent.fileNumber());
      writer.writeVarLong(extent.offset());
      writer.writeVarLong(extent.length());
    }
    ByteBuffer bytes = output.nioBuffer();
    Records.endRecord(bytes.position(bytes.limit()), RECORD_OFFSET);
    return bytes.flip();
  }

  /** Returns the manifest in {@code file}, or null if it is corrupt. */
  static @Nullable SnapshotManifest readFile(FileSystem.File file, String path) throws IOException {
    ByteBuffer header = FileKind.SNAPSHOT.readHeader(file, path);
    int recordBytes = Math.clamp(file.getSize() - RECORD_OFFSET, 0, Integer.MAX_VALUE);
    ByteBuffer body =
        header == null
            ? null
            : Records.readRecord(Records.readRange(file, RECORD_OFFSET, recordBytes));
    if (header == null || body == null) {
      return null;
    }
    try {
      return decodeBody(
          new LogPosition(header.getLong(), header.getLong()),
          new WireReader(Unpooled.wrappedBuffer(body)));
    } catch (MalformedMessageException e) {
      throw new IOException(path + " has a manifest that cannot be parsed: " + e.getMessage(), e);
    }
  }

  private static SnapshotManifest decodeBody(LogPosition position, WireReader reader) {
    Map<Long, SnapshotDataFile> files = new HashMap<>();
    for (int remaining = reader.readCount("files", 1); remaining > 0; remaining--) {
      SnapshotDataFile file =
          new SnapshotDataFile(
              reader.readNonNegativeLong("number"),
              new LogPosition(reader.readVarLong("term"), reader.readVarLong("index")),
              reader.readFixedLong("salt"),
              reader.readNonNegativeLong("contentBytes"));
      files.put(file.number(), file);
    }
    List<Extent> extents = new ArrayList<>();
    for (int remaining = reader.readCount("extents", 1); remaining > 0; remaining--) {
      Extent extent =
          new Extent(
              reader.readNonNegativeLong("fileNumber"),
              reader.readNonNegativeLong("offset"),
              reader.readNonNegativeLong("length"));
      SnapshotDataFile file = files.get(extent.fileNumber());
      if (file == null || extent.length() > file.contentBytes() - extent.offset()) {
        throw new MalformedMessageException(extent + " is outside the data files");
      }
      extents.add(extent);
    }
    reader.requireEnd();
    return new SnapshotManifest(position, extents, files);
  }

  private long getStartOffset(int extentIndex) {
    return extentIndex == 0 ? 0 : endOffsets[extentIndex - 1];
  }
}
