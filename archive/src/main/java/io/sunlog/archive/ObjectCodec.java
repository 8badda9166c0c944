package io.sunlog.archive;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.core.model.support.Digests;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * The envelope of every object: a magic number, the format version, the content's length, the
 * content as a Zstandard frame, and the SHA-256 of all that.
 */
final class ObjectCodec {
  private static final int MAGIC = 0x534c4152;
  private static final int VERSION = 2;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int DIGEST_BYTES = 32;
  private static final int COMPRESSION_LEVEL = 3;

  @FunctionalInterface
  interface Content {
    void writeTo(DataOutputStream output) throws IOException;
  }

  @FunctionalInterface
  interface Parser<T> {
    T readFrom(DataInputStream input, int version) throws IOException;
  }

  private ObjectCodec() {}

  static byte[] encodeObject(Content content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    content.writeTo(new DataOutputStream(bytes));
    byte[] frame = Zstd.compress(bytes.toByteArray(), COMPRESSION_LEVEL);
    ByteBuffer object = ByteBuffer.allocate(HEADER_BYTES + frame.length + DIGEST_BYTES);
    object.putInt(MAGIC).putInt(VERSION).putInt(bytes.size()).put(frame);
    return object.put(computeDigest(object.array())).array();
  }

  /** Verifies and parses {@code object}. An exception names {@code location}. */
  static <T> T decodeObject(byte[] object, String location, Parser<T> parser)
      throws ArchiveException {
    int digestOffset = object.length - DIGEST_BYTES;
    if (digestOffset < HEADER_BYTES
        || !Arrays.equals(
            computeDigest(object), 0, DIGEST_BYTES, object, digestOffset, object.length)) {
      throw new ArchiveException(location + " is truncated or corrupt: its SHA-256 does not match");
    }
    ByteBuffer header = ByteBuffer.wrap(object);
    int version = header.getInt() == MAGIC ? header.getInt() : 0;
    if (version < 1 || version > VERSION) {
      throw new ArchiveException(
          "%s does not have archive format 1 to %d; use a newer release"
              .formatted(location, VERSION));
    }
    try {
      int length = header.getInt();
      if (length < 0 || length > ObjectStore.MAX_OBJECT_BYTES) {
        throw new IOException("its length is " + length);
      }
      byte[] content =
          Zstd.decompress(Arrays.copyOfRange(object, HEADER_BYTES, digestOffset), length);
      return parser.readFrom(new DataInputStream(new ByteArrayInputStream(content)), version);
    } catch (IOException | IllegalArgumentException | ZstdException e) {
      String cause = e instanceof EOFException ? "it is incomplete" : e.getMessage();
      throw new ArchiveException(location + " is malformed: " + cause, e);
    }
  }

  private static byte[] computeDigest(byte[] object) {
    MessageDigest digest = Digests.createSha256();
    digest.update(object, 0, object.length - DIGEST_BYTES);
    return digest.digest();
  }
}
