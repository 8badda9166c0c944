package io.sunlog.server.security;

import com.google.common.util.concurrent.RateLimiter;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.server.translation.Responses;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** All clients that present one token. It is thread-safe. */
public final class Caller {
  /** Every client of a replica that takes no tokens. */
  static final Caller UNRESTRICTED =
      new Caller(new TokenGrant("anonymous", Role.ADMIN, TokenGrant.UNLIMITED_RATE));

  private final TokenGrant grant;
  private final @Nullable RateLimiter rateLimiter;
  private volatile boolean revoked;

  Caller(TokenGrant grant) {
    this.grant = grant;
    rateLimiter =
        grant.requestsPerSecond() == TokenGrant.UNLIMITED_RATE
            ? null
            : RateLimiter.create(grant.requestsPerSecond());
  }

  /** Returns whether the token was removed, or given other permissions, since it was presented. */
  public boolean isRevoked() {
    return revoked;
  }

  /** Counts one {@link Request} toward the rate, and returns its refusal or null. */
  public Response.@Nullable Builder admitOperation(OperationCase operation) {
    Response.Builder refusal = requireRole(Role.getRequiredRole(operation), operation.name());
    if (refusal != null) {
      return refusal;
    }
    // Clients probe liveness with the status, and would take a refusal for a failed replica.
    if (rateLimiter != null && operation != OperationCase.GET_STATUS && !rateLimiter.tryAcquire()) {
      return Responses.createUnknown(
          Responses.OVERLOADED,
          "the token "
              + grant.name()
              + " exceeds its requests_per_second of "
              + grant.requestsPerSecond());
    }
    return null;
  }

  /** Returns the refusal of {@code operationName} if the token lacks {@code role}, or null. */
  public Response.@Nullable Builder requireRole(Role role, String operationName) {
    if (grant.role().includesRole(role)) {
      return null;
    }
    return Responses.createInvalid(
        Responses.FORBIDDEN,
        "%s needs the role %s, but the token %s has the role %s"
            .formatted(
                operationName.toLowerCase(Locale.ROOT),
                role.getName(),
                grant.name(),
                grant.role().getName()));
  }

  /** Counts {@code request} toward the rate, and returns its refusal or null. */
  public Response.@Nullable Builder admitRequest(Request request) {
    Response.Builder refusal =
        request.getDeleteEvent().getForce()
            ? requireRole(Role.ADMIN, "delete_event with force")
            : null;
    return refusal == null ? admitOperation(request.getOperationCase()) : refusal;
  }

  TokenGrant getGrant() {
    return grant;
  }

  void revoke() {
    revoked = true;
  }
}
