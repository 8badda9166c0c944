package io.sunlog.checker;

import com.google.protobuf.Message;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.nio.charset.StandardCharsets;

/** 64-bit FNV-1a hashes, which stand for the bodies and results of millions of writes. */
final class Fingerprints {
  private static final long OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long PRIME = 0x100000001b3L;

  private Fingerprints() {}

  static long hashBody(Request normalizedWrite) {
    return hashBytes(OFFSET_BASIS, normalizedWrite.toByteArray());
  }

  /** Sequences of one client never collide. */
  static long hashIdentity(String clientId, long sequence) {
    return hashBytes(OFFSET_BASIS, clientId.getBytes(StandardCharsets.UTF_8))
        + sequence * 0x9e3779b97f4a7c15L;
  }

  /** Hashes the reason and the result, without {@code expires_in_s}, which a resend updates. */
  static long hashResult(Response response) {
    long hash = (OFFSET_BASIS ^ response.getResultCase().getNumber()) * PRIME;
    hash = hashBytes(hash, response.getReason().getBytes(StandardCharsets.UTF_8));
    if (response.getTransactionResult().getResultsCount() > 0) {
      for (Response part : Responses.listResults(response)) {
        hash = (hash ^ hashResult(part) ^ part.getOutcomeValue() ^ part.getIndex()) * PRIME;
      }
      return hash;
    }
    Message result =
        response.hasHoldResult()
            ? response.getHoldResult().toBuilder().clearExpiresInS().build()
            : Responses.getResult(response);
    return hashBytes(hash, result.toByteArray());
  }

  private static long hashBytes(long seed, byte[] bytes) {
    long hash = seed;
    for (byte value : bytes) {
      hash = (hash ^ (value & 0xff)) * PRIME;
    }
    return hash;
  }
}
