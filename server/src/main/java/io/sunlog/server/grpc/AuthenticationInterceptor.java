package io.sunlog.server.grpc;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.sunlog.api.ClusterHeader;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.network.ConnectionLimiter;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.security.Role;
import io.sunlog.server.translation.InvalidRequestException;
import java.util.Objects;

/**
 * Refuses every call without a valid token before its messages are read, except health checks. It
 * ends a call when its token is revoked.
 */
final class AuthenticationInterceptor implements ServerInterceptor {
  /** Not UNAUTHENTICATED: a client that has received its next token only has to reconnect. */
  static final Status REVOKED =
      Status.UNAVAILABLE.withDescription("the token of this call was revoked or changed");

  private static final Context.Key<Caller> CALLER = Context.key("caller");
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> CLUSTER =
      Metadata.Key.of(ClusterHeader.NAME, Metadata.ASCII_STRING_MARSHALLER);

  private final String clusterId;
  private final ClientSecurity security;
  private final ConnectionLimiter limiter;

  AuthenticationInterceptor(String clusterId, ClientSecurity security, ConnectionLimiter limiter) {
    this.clusterId = clusterId;
    this.limiter = limiter;
    this.security = security;
  }

  /** Returns the caller of the call whose handler is running. */
  static Caller getCaller() {
    return Objects.requireNonNull(CALLER.get(), "the call was not authenticated");
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (HealthGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      return next.startCall(call, headers);
    }
    Caller caller;
    try {
      caller = security.authenticateCaller(headers.get(AUTHORIZATION));
    } catch (InvalidRequestException refusal) {
      call.close(Status.UNAUTHENTICATED.withDescription(refusal.getMessage()), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    limiter.recordCaller(GuardedCall.getCurrentConnection(), caller);
    if (!SunlogGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      Response.Builder refusal = caller.admitOperation(Role.READ, "reflection");
      if (refusal != null) {
        call.close(Status.UNAVAILABLE.withDescription(refusal.getMessage()), new Metadata());
        return new ServerCall.Listener<>() {};
      }
    }
    Context context =
        Context.current()
            .withValue(CALLER, caller.restrictToCluster(headers.get(CLUSTER), clusterId));
    ServerCall.Listener<Q> listener = Contexts.interceptCall(context, call, headers, next);
    // The call is a GuardedCall, which any thread may close.
    Runnable revocationListener = () -> call.close(REVOKED, new Metadata());
    caller.addRevocationListener(revocationListener);
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onCancel() {
        caller.removeRevocationListener(revocationListener);
        super.onCancel();
      }

      @Override
      public void onComplete() {
        caller.removeRevocationListener(revocationListener);
        super.onComplete();
      }
    };
  }
}
