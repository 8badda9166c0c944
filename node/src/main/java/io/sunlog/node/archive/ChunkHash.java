package io.sunlog.node.archive;

import io.sunlog.core.model.support.Digests;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;

/** The SHA-256 of a chunk of a base, in lowercase hexadecimal. */
public record ChunkHash(String hex) {
  private static final int BYTES = 32;

  public static ChunkHash computeHash(byte[] bytes, int length) {
    MessageDigest digest = Digests.createSha256();
    digest.update(bytes, 0, length);
    return new ChunkHash(HexFormat.of().formatHex(digest.digest()));
  }

  public static ChunkHash readFrom(DataInput input) throws IOException {
    byte[] bytes = new byte[BYTES];
    input.readFully(bytes);
    return new ChunkHash(HexFormat.of().formatHex(bytes));
  }

  public void writeTo(DataOutput output) throws IOException {
    output.write(HexFormat.of().parseHex(hex));
  }

  public static byte[] encodeHashes(Collection<ChunkHash> hashes) {
    ByteBuffer encoded = ByteBuffer.allocate(BYTES * hashes.size());
    hashes.forEach(hash -> encoded.put(HexFormat.of().parseHex(hash.hex)));
    return encoded.array();
  }

  /** Reverses {@link #encodeHashes}, or throws {@link IllegalArgumentException}. */
  public static Set<ChunkHash> decodeHashes(byte[] encoded) {
    if (encoded.length % BYTES != 0) {
      throw new IllegalArgumentException(
          "archive_known_chunks has %d bytes; expected a multiple of %d"
              .formatted(encoded.length, BYTES));
    }
    Set<ChunkHash> hashes = new HashSet<>();
    for (int offset = 0; offset < encoded.length; offset += BYTES) {
      hashes.add(new ChunkHash(HexFormat.of().formatHex(encoded, offset, offset + BYTES)));
    }
    return hashes;
  }
}
