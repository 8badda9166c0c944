package io.sunlog.core.model.support;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates digests that identify content, which a CRC does not. */
public final class Digests {
  private Digests() {}

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java runtime has no SHA-256", e);
    }
  }
}
