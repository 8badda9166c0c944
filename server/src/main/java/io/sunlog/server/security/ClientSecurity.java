package io.sunlog.server.security;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.server.translation.InvalidRequestException;
import io.sunlog.server.translation.Responses;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How a replica treats its clients: with both TLS and tokens, or with neither. */
public record ClientSecurity(
    @Nullable ReplicaTls tls, @Nullable TokenStore tokens, CorsOrigins corsOrigins) {
  public static final ClientSecurity NONE = new ClientSecurity(null, null, CorsOrigins.NONE);

  private static final String BEARER_PREFIX = "Bearer ";

  public ClientSecurity {
    if ((tls == null) != (tokens == null)) {
      throw new IllegalArgumentException("tls and tokens must both be set, or both be null");
    }
  }

  public boolean isEnabled() {
    return tokens != null;
  }

  /** Returns a listener's context, which follows reloads, or null if the listener has no TLS. */
  public @Nullable SslContext createSslContext(UnaryOperator<SslContextBuilder> customizer) {
    return tls == null ? null : new ReloadingSslContext(tls, customizer);
  }

  /**
   * Returns the caller that sent the header {@code authorization}. Every caller has at least the
   * read role.
   *
   * @throws InvalidRequestException with the reason {@code unauthenticated}
   */
  public Caller authenticateCaller(@Nullable String authorization) {
    if (tokens == null) {
      return Caller.UNRESTRICTED;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new InvalidRequestException(
          Responses.UNAUTHENTICATED, "the request needs the header Authorization: Bearer TOKEN");
    }
    Caller caller = tokens.findCaller(authorization.substring(BEARER_PREFIX.length()).strip());
    if (caller == null) {
      throw new InvalidRequestException(
          Responses.UNAUTHENTICATED, "the bearer token is not one of this cluster's tokens");
    }
    return caller;
  }

  /**
   * As {@link #authenticateCaller}, for a token in a URL. Logs and browsers keep URLs, so it must
   * have no more than the read role.
   */
  public Caller authenticateUrlToken(String token) {
    Caller caller = authenticateCaller(BEARER_PREFIX + token);
    if (caller.hasToken() && caller.getGrant().role() != Role.READ) {
      throw new InvalidRequestException(
          Responses.FORBIDDEN,
          "access_token must have the role read, but has the role "
              + caller.getGrant().role().getName());
    }
    return caller;
  }
}
