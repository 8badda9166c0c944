package io.sunlog.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.network.ClientMemory;
import io.sunlog.server.service.EncodedRequests;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatchStreamTest {
  private final Set<BatchStream> openStreams = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<ServerCall<?, ?>> serverCall = new CompletableFuture<>();

  @Test
  void isReleasedWhenAnInterceptorClosesItsCall() throws Exception {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .directExecutor()
            .addService(
                ServerServiceDefinition.builder(SunlogGrpc.SERVICE_NAME)
                    .addMethod(ExecuteMethod.DESCRIPTOR, this::startCall)
                    .build())
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst()).usePlaintext().build();
    try {
      var clientCall = SunlogGrpc.newBlockingV2Stub(channel).execute();
      clientCall.write(RequestBatch.getDefaultInstance());
      ServerCall<?, ?> call = serverCall.get();
      assertThat(openStreams).hasSize(1);

      call.close(AuthenticationInterceptor.REVOKED, new Metadata());

      assertThatThrownBy(clientCall::read).hasMessageContaining("revoked");
      await().until(openStreams::isEmpty);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private ServerCall.Listener<EncodedRequests> startCall(
      ServerCall<EncodedRequests, EncodedBatch> call, Metadata headers) {
    ServerCallHandler<EncodedRequests, EncodedBatch> handler =
        ServerCalls.asyncBidiStreamingCall(
            responses ->
                new BatchStream(
                    _ -> _ -> () -> false,
                    (ServerCallStreamObserver<EncodedBatch>) responses,
                    new ClientMemory(1L << 30, System::nanoTime).openAccount(() -> true, () -> {}),
                    Runnable::run,
                    Runnable::run,
                    openStreams));
    ServerCall.Listener<EncodedRequests> listener = handler.startCall(call, headers);
    serverCall.complete(call);
    return listener;
  }
}
