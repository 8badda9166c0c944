package io.sunlog.server.service;

import io.sunlog.api.v1.Response;
import java.util.function.Supplier;

/**
 * A response that is not built yet, so that the protocol thread does no decoding.
 *
 * @param byteCount about how much memory it retains
 */
public record Reply(int byteCount, Supplier<Response.Builder> builder) {
  /** Wraps a small response that exists already. */
  public static Reply wrapResponse(Response.Builder response) {
    return new Reply(0, () -> response);
  }
}
