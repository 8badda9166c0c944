package io.sunlog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.GetStatusRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.model.request.Request;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.security.ClientSecurity;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of the gRPC protocol that the server implements itself for unary calls. */
@Timeout(60)
class UnaryCallTest {
  private static final GetSeatRangeRequest READ =
      GetSeatRangeRequest.newBuilder().setEventId("gala").build();

  private AdapterFixture fixture;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws Exception {
    fixture = new AdapterFixture(TestConfigurations.createCluster(directory, 1).getFirst(), 64);
  }

  @AfterEach
  void closeResources() throws Exception {
    await().until(() -> fixture.memory.getUsedBytes() == 0);
    fixture.closeResources();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void answersAndLimitsARequestOfEachEncoding(String compression) throws Exception {
    var channel = fixture.connectGrpc(null);
    var answer = SunlogGrpc.newFutureStub(channel).withCompression(compression).getSeatRange(READ);
    fixture.answerRequests(1, AdapterFixture.createSeatRange(200_000));

    assertThat(answer.get().getSeatRange().getStates()).hasSize(200_000);
    var large = READ.toBuilder().setEventId("e".repeat(5 << 20)).build();
    assertThatThrownBy(
            () ->
                SunlogGrpc.newBlockingStub(channel)
                    .withCompression(compression)
                    .getSeatRange(large))
        .hasMessageStartingWith("RESOURCE_EXHAUSTED: a message must have at most 4194304 bytes");
  }

  @Test
  void joinsAMessageFromFramesOfOneByte() throws Exception {
    var client = new RawGrpcClient(fixture.connectSocket(fixture.configuration.grpcAddress()));
    int streamId = client.startCall(SunlogGrpc.getGetSeatRangeMethod());
    var message = ByteBuffer.allocate(5 + READ.getSerializedSize());
    message.put((byte) 0).putInt(READ.getSerializedSize()).put(READ.toByteArray());

    for (byte each : message.array()) {
      client.sendData(streamId, new byte[] {each});
    }
    ManualNode.Submission submission = fixture.node.submissions.take();

    assertThat(new String(((Request.Read) submission.request()).query(), UTF_8)).contains("gala");
    assertThat(submission.abandoned().getAsBoolean()).isFalse();
    client.cancelCall(streamId);
    client.exchangeSettings();
    assertThat(submission.abandoned().getAsBoolean()).isTrue();
  }

  @Test
  void cachedStatusHasTheFieldsOfAFreshOne() throws Exception {
    var stub = SunlogGrpc.newBlockingStub(fixture.connectGrpc(null));
    var cachedRequest = GetStatusRequest.newBuilder().setCached(true).build();
    var first = stub.getStatus(cachedRequest).getStatus();

    Response cached = stub.getStatus(cachedRequest);
    Response fresh = stub.getStatus(GetStatusRequest.getDefaultInstance());

    assertThat(cached.getClockToken()).isNotEmpty();
    assertThat(cached.getStatus().getWallClockMicros()).isNotEqualTo(first.getWallClockMicros());
    assertThat(cached.getStatus().toBuilder().clearWallClockMicros().build())
        .isEqualTo(fresh.getStatus().toBuilder().clearWallClockMicros().build());
  }

  @Test
  void failsACallWithoutARequest() throws Exception {
    var call =
        fixture.connectGrpc(null).newCall(SunlogGrpc.getGetSeatRangeMethod(), CallOptions.DEFAULT);
    CompletableFuture<Status> status = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<Response>() {
          @Override
          public void onClose(Status closeStatus, Metadata trailers) {
            status.complete(closeStatus);
          }
        },
        new Metadata());

    call.halfClose();

    assertThat(status.get().getDescription())
        .isEqualTo("the call ended without a complete request");
  }

  @Test
  void gatewayForwardsTheDeadline() throws Exception {
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(2);
    var replicas = List.of(Addresses.formatAddress(fixture.configuration.grpcAddress()));
    var configuration =
        new GatewayConfiguration(
            "test",
            "gateway",
            addresses.get(0),
            addresses.get(1),
            ClientSecurity.NONE,
            replicas,
            null);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(addresses.get(0)).usePlaintext().build();
    try (SunlogGateway _ = new SunlogGateway(configuration)) {
      var stub = SunlogGrpc.newFutureStub(channel);
      var _ = stub.getSeatRange(READ);
      ManualNode.Submission withoutDeadline = fixture.node.submissions.take();
      var _ = stub.withDeadlineAfter(2000, MILLISECONDS).getSeatRange(READ);
      ManualNode.Submission withDeadline = fixture.node.submissions.take();

      await().until(withDeadline.abandoned()::getAsBoolean);

      assertThat(withoutDeadline.abandoned().getAsBoolean()).isFalse();
    } finally {
      channel.shutdownNow();
    }
  }
}
