package io.sunlog.client.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.sunlog.api.ClusterHeader;
import java.util.function.Supplier;

/** Adds the {@link ClusterHeader} to each gRPC call, unless its present value is empty. */
record ClusterInterceptor(Supplier<String> headerValue) implements ClientInterceptor {
  private static final Metadata.Key<String> KEY =
      Metadata.Key.of(ClusterHeader.NAME, Metadata.ASCII_STRING_MARSHALLER);

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        String value = headerValue.get();
        if (!value.isEmpty()) {
          headers.put(KEY, value);
        }
        super.start(listener, headers);
      }
    };
  }
}
