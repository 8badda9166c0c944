package io.sunlog.node.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.model.support.Wire;
import io.sunlog.node.codec.MalformedMessageException;
import io.sunlog.node.codec.WireReader;
import io.sunlog.node.codec.WireWriter;
import io.sunlog.node.storage.SnapshotManifest.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A manifest as a peer sees it. Data files are immutable, so the ranges that two layouts of one
 * replica share have the same bytes.
 *
 * @param salt that of the file as which the snapshot is transferred
 * @param extents each names its file by a digest, as a replaced disk uses the numbers again
 */
record SnapshotLayout(long salt, List<Extent> extents) {
  static SnapshotLayout describeManifest(SnapshotManifest manifest, FileSystem fileSystem)
      throws IOException {
    Map<Long, Long> digests = new HashMap<>();
    for (SnapshotDataFile file : manifest.getFiles().values()) {
      FileSystem.FileId id = fileSystem.getFileId(file.getName());
      ByteBuffer fields = ByteBuffer.allocate(6 * Long.BYTES);
      fields.putLong(id.inode()).putLong(id.birthTimeNanos()).putLong(file.number());
      fields.putLong(file.position().index()).putLong(file.salt()).putLong(file.contentBytes());
      digests.put(
          file.number(), ByteBuffer.wrap(Digests.createSha256().digest(fields.array())).getLong());
    }
    return new SnapshotLayout(
        manifest.getTransferFile().salt(),
        manifest.getExtents().stream()
            .map(
                extent ->
                    new Extent(
                        digests.getOrDefault(extent.fileNumber(), 0L),
                        extent.offset(),
                        extent.length()))
            .toList());
  }

  byte[] encode() {
    ByteBuf output = Unpooled.buffer().writeZero(Records.HEADER_BYTES);
    WireWriter writer = new WireWriter(output);
    writer.writeFixedLong(salt);
    writer.writeVarLong(extents.size());
    for (Extent extent : extents) {
      writer.writeFixedLong(extent.fileNumber());
      writer.writeVarLong(extent.offset());
      writer.writeVarLong(extent.length());
    }
    byte[] bytes = ByteBufUtil.getBytes(output);
    Records.endRecord(ByteBuffer.wrap(bytes).position(bytes.length), 0);
    return bytes;
  }

  /** Returns null if {@code bytes} are corrupt. */
  static @Nullable SnapshotLayout decode(byte[] bytes) {
    ByteBuffer body = Records.readRecord(ByteBuffer.wrap(bytes));
    if (body == null) {
      return null;
    }
    try {
      WireReader reader = new WireReader(Unpooled.wrappedBuffer(body));
      long salt = reader.readFixedLong("salt");
      List<Extent> extents = new ArrayList<>();
      long remainingBytes = Wire.MAX_OFFSET;
      for (int count = reader.readCount("extents", Long.BYTES); count > 0; count--) {
        Extent extent =
            new Extent(
                reader.readFixedLong("file"),
                reader.readNonNegativeLong("offset"),
                reader.readNonNegativeLong("length"));
        remainingBytes -= extent.length();
        if (extent.offset() > Wire.MAX_OFFSET || extent.length() == 0 || remainingBytes < 0) {
          return null;
        }
        extents.add(extent);
      }
      reader.requireEnd();
      return new SnapshotLayout(salt, extents);
    } catch (MalformedMessageException _) {
      return null;
    }
  }
}
