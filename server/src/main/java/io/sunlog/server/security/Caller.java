package io.sunlog.server.security;

import com.google.common.util.concurrent.RateLimiter;
import io.sunlog.api.ClusterHeader;
import io.sunlog.api.LimitRefusal;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.inventory.Limits;
import io.sunlog.server.translation.Responses;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** All clients that present one token. It is thread-safe. */
public final class Caller {
  /** Every client of a replica that takes no tokens. */
  static final Caller UNRESTRICTED =
      new Caller(new TokenGrant("anonymous", Role.ADMIN, TokenGrant.UNLIMITED_RATE));

  /** A larger request is costly to parse. */
  public static final int MAX_CHEAP_REQUEST_BYTES = 16 << 10;

  /** What a seat map costs outside its connection: the query, or a gateway's upstream parser. */
  private static final long SEAT_MAP_NANOS_PER_BYTE = 50;

  private final TokenGrant grant;
  private final @Nullable RateLimiter rateLimiter;
  private final @Nullable CpuBudget cpuBudget;
  private final Set<Runnable> revocationListeners = ConcurrentHashMap.newKeySet();
  private volatile boolean revoked;

  /** The refusal's message if the caller expects another cluster, or null. */
  private final @Nullable String clusterMismatch;

  Caller(TokenGrant grant) {
    this(
        grant,
        grant.requestsPerSecond() == TokenGrant.UNLIMITED_RATE
            ? null
            : new CpuBudget(grant.requestsPerSecond(), System.nanoTime()),
        null);
  }

  private Caller(
      TokenGrant grant, @Nullable CpuBudget cpuBudget, @Nullable String clusterMismatch) {
    this.grant = grant;
    this.clusterMismatch = clusterMismatch;
    rateLimiter =
        grant.requestsPerSecond() == TokenGrant.UNLIMITED_RATE
            ? null
            : RateLimiter.create(grant.requestsPerSecond());
    this.cpuBudget = cpuBudget;
  }

  /** Returns null if the token has no rate limit. */
  public @Nullable CpuBudget getCpuBudget() {
    return cpuBudget;
  }

  /**
   * Returns this caller, unless its {@link ClusterHeader} names another cluster than {@code
   * clusterId}. The result may then only read the status, which shows the actual cluster.
   */
  public Caller restrictToCluster(@Nullable CharSequence header, String clusterId) {
    return header == null || ClusterHeader.matchesId(header, clusterId)
        ? this
        : new Caller(
            grant,
            cpuBudget,
            "%s is %s, but this server's cluster_id is %s"
                .formatted(
                    ClusterHeader.NAME,
                    Limits.quoteText(header.toString()),
                    Limits.quoteText(clusterId)));
  }

  /** Returns whether the token was removed, or given other permissions, since it was presented. */
  public boolean isRevoked() {
    return revoked;
  }

  /** Returns false on a replica that takes no tokens. */
  public boolean hasToken() {
    return !equals(UNRESTRICTED);
  }

  /** Runs {@code listener} at the revocation, on any thread, or at once if that has happened. */
  public void addRevocationListener(Runnable listener) {
    if (hasToken()) {
      revocationListeners.add(listener);
    }
    if (revoked) {
      notifyListener(listener);
    }
  }

  public void removeRevocationListener(Runnable listener) {
    revocationListeners.remove(listener);
  }

  /** Counts one {@link Request} toward the rate, and returns its refusal or null. */
  public Response.@Nullable Builder admitOperation(OperationCase operation) {
    Role role = Role.getRequiredRole(operation);
    // Clients probe liveness with the status, and would take a refusal for a failed replica.
    return operation == OperationCase.GET_STATUS
        ? requireRole(role, operation.name())
        : admitOperation(role, operation.name());
  }

  /** Counts a request that needs {@code role} toward the rate, and returns its refusal or null. */
  public Response.@Nullable Builder admitOperation(Role role, String operationName) {
    if (clusterMismatch != null) {
      return Responses.createUnknown(ClusterHeader.WRONG_CLUSTER, clusterMismatch);
    }
    Response.Builder refusal = requireRole(role, operationName);
    if (refusal != null) {
      return refusal;
    }
    if (rateLimiter != null && !rateLimiter.tryAcquire()) {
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
  private Response.@Nullable Builder requireRole(Role role, String operationName) {
    if (revoked) {
      // The token may only have changed, so a resend can succeed.
      return Responses.createUnknown(
          Responses.OVERLOADED,
          "the token " + grant.name() + " was revoked or changed during this request");
    }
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
        request.getDeleteEvent().getForce() && clusterMismatch == null
            ? requireRole(Role.ADMIN, "delete_event with force")
            : null;
    if (refusal == null && request.hasGetSeatMap()) {
      refusal = admitCostlyWork();
    }
    return refusal == null ? admitOperation(request.getOperationCase()) : refusal;
  }

  /** Returns the refusal of a seat map, or of a large or compressed request, or null. */
  public Response.@Nullable Builder admitCostlyWork() {
    return cpuBudget == null || !cpuBudget.isExhausted(System.nanoTime())
        ? null
        : Responses.createUnknown(
            Responses.OVERLOADED,
            "the token %s exceeds the CPU time for its requests_per_second of %d%s"
                .formatted(grant.name(), grant.requestsPerSecond(), LimitRefusal.MESSAGE_SUFFIX));
  }

  public void chargeSeatMap(int sizeBytes) {
    if (cpuBudget != null) {
      var _ = cpuBudget.chargeTime(sizeBytes * SEAT_MAP_NANOS_PER_BYTE, System.nanoTime());
    }
  }

  TokenGrant getGrant() {
    return grant;
  }

  void revoke() {
    revoked = true;
    revocationListeners.forEach(this::notifyListener);
  }

  private void notifyListener(Runnable listener) {
    if (revocationListeners.remove(listener)) {
      listener.run();
    }
  }
}
