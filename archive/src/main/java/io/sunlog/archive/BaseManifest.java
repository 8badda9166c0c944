package io.sunlog.archive;

import io.sunlog.node.archive.ChunkHash;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The chunks that, in order, form the content of a snapshot.
 *
 * @param uptimeMillis the archive's {@link SegmentHeader#uptimeMillis uptime} after the capture
 */
record BaseManifest(BaseId id, long term, long uptimeMillis, List<ChunkId> chunks) {
  /**
   * Names a chunk.
   *
   * @param segment that of the base which uploaded it. A deleted name is never used again, so a
   *     former writer's late deletion cannot damage a base
   */
  record ChunkId(long segment, ChunkHash hash) {
    private static final Pattern NAME_PATTERN = Pattern.compile("(\\d{12})-([0-9a-f]{64})");

    static Optional<ChunkId> parseName(String name) {
      Matcher parts = NAME_PATTERN.matcher(name);
      return parts.matches()
          ? Optional.of(new ChunkId(Long.parseLong(parts.group(1)), new ChunkHash(parts.group(2))))
          : Optional.empty();
    }

    String getKey() {
      return Archive.CHUNKS + "/" + Archive.formatNumber(segment) + "-" + hash.hex();
    }
  }

  void writeTo(DataOutputStream output) throws IOException {
    id.writeTo(output);
    output.writeLong(term);
    output.writeLong(uptimeMillis);
    output.writeInt(chunks.size());
    for (ChunkId chunk : chunks) {
      output.writeLong(chunk.segment);
      chunk.hash.writeTo(output);
    }
  }

  static BaseManifest readFrom(DataInputStream input, int version) throws IOException {
    BaseId id = BaseId.readFrom(input);
    long term = input.readLong();
    long uptimeMillis = version == 1 ? 0 : input.readLong();
    List<ChunkId> chunks = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      chunks.add(new ChunkId(input.readLong(), ChunkHash.readFrom(input)));
    }
    return new BaseManifest(id, term, uptimeMillis, chunks);
  }
}
