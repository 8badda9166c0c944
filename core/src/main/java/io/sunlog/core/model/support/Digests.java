package io.sunlog.core.model.support;

import io.sunlog.statemachine.Snapshot;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates digests that identify content, which a CRC does not. */
public final class Digests {
  /** No result of {@link #computeShortDigest}. */
  public static final long NONE = 0;

  private Digests() {}

  /** Returns the SHA-256 digest of the bytes that {@code snapshot} writes. */
  public static byte[] computeDigest(Snapshot snapshot) throws IOException {
    MessageDigest digest = createSha256();
    try (var output =
        new DataOutputStream(
            new BufferedOutputStream(
                new DigestOutputStream(OutputStream.nullOutputStream(), digest)))) {
      snapshot.writeTo(output);
    }
    return digest.digest();
  }

  /** Returns 63 bits of {@link #computeDigest}. */
  public static long computeShortDigest(Snapshot snapshot) throws IOException {
    return ByteBuffer.wrap(computeDigest(snapshot)).getLong() | 1;
  }

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java runtime has no SHA-256", e);
    }
  }
}
