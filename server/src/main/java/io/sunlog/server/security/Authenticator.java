package io.sunlog.server.security;

import io.netty.util.internal.ConstantTimeUtils;
import org.jspecify.annotations.Nullable;

/** Authenticates the requests of one connection, and computes no digest for a repeated token. */
public final class Authenticator {
  private final ClientSecurity security;
  private CharSequence lastAuthorization = "";
  private @Nullable Caller lastCaller;

  public Authenticator(ClientSecurity security) {
    this.security = security;
  }

  /** See {@link ClientSecurity#authenticateCaller}. {@code authorization} must never change. */
  public Caller authenticateCaller(@Nullable CharSequence authorization) {
    if (authorization == null || !security.isEnabled()) {
      return security.authenticateCaller(null);
    }
    // A proxy can send several callers' requests on one connection, so the time must say nothing.
    if (lastCaller == null
        || lastCaller.isRevoked()
        || ConstantTimeUtils.equalsConstantTime(authorization, lastAuthorization) == 0) {
      lastCaller = security.authenticateCaller(authorization.toString());
      lastAuthorization = authorization;
    }
    return lastCaller;
  }
}
