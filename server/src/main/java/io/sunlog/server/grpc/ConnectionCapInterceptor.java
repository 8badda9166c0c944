package io.sunlog.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.sunlog.server.network.ConnectionLimiter;

/** Refuses every call but health checks on a connection beyond the cap. */
record ConnectionCapInterceptor(ConnectionLimiter limiter) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (GuardedCall.getCurrentConnection().isExcess()
        && !HealthGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      call.close(Status.UNAVAILABLE.withDescription(limiter.describeRefusal()), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return next.startCall(call, headers);
  }
}
