package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.protobuf.UnknownFieldSet;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.sunlog.api.ClusterHeader;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.client.Transport;
import io.sunlog.client.transport.Connection;
import io.sunlog.client.transport.GrpcSeatConnection;
import io.sunlog.client.transport.HttpConnectionPool;
import io.sunlog.client.transport.HttpSeatConnection;
import io.sunlog.client.transport.SeatConnection;
import io.sunlog.client.transport.StreamConnection;
import io.sunlog.client.transport.UnaryConnection;
import io.sunlog.core.model.request.Outcome.Answered;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.node.FeedPage;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.security.ClientSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a gateway or a client library needs of the replica at the other end of a connection. */
@Timeout(60)
class UpstreamConnectionTest implements Connection.Listener, SeatConnection.Listener {
  private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final EventLoop loop = group.next();
  private AdapterFixture fixture;
  private SunlogGateway gateway;
  private InetSocketAddress gatewayHttpAddress;

  @BeforeEach
  void startReplica(@TempDir Path directory) throws IOException {
    fixture = new AdapterFixture(TestConfigurations.createCluster(directory, 1).getFirst(), 100);
  }

  @AfterEach
  void closeResources() throws Exception {
    fixture.closeResources();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
  }

  @ParameterizedTest
  @EnumSource
  void callerOfAnotherClusterGetsOnlyTheStatus(Transport transport) throws Exception {
    Connection connection = loop.submit(() -> openConnection(transport)).get();
    fixture.registerResource(() -> loop.execute(connection::close));
    Request.Builder request = Request.newBuilder();

    request.getGetSeatBuilder().setEventId("e");
    assertThat(exchangeRequest(connection, 1, request.build()))
        .extracting(Response::getOutcome, Response::getReason)
        .containsExactly(Outcome.OUTCOME_UNKNOWN, ClusterHeader.WRONG_CLUSTER);
    assertThat(fixture.node.submissions).isEmpty();

    request.getGetStatusBuilder();
    assertThat(exchangeRequest(connection, 2, request.build()).getStatus().getClusterId())
        .isEqualTo("test");
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "HTTP"})
  void callerOfAnotherClusterGetsNoSeatStream(Transport transport) throws Exception {
    InetSocketAddress address = getAddress(transport);
    String host = address.getHostString();
    var request = StreamSeatsRequest.newBuilder().setEventId("e").build();
    SeatConnection connection =
        transport == Transport.HTTP
            ? new HttpSeatConnection(host, address.getPort(), null, "other", loop, request, this)
            : new GrpcSeatConnection(host, address.getPort(), null, "other", loop, request, this);
    fixture.registerResource(connection::close);

    assertThat(responses.take().getReason()).isEqualTo(ClusterHeader.WRONG_CLUSTER);
  }

  @Test
  void unparsableRequestDoesNotEndItsStream() throws Exception {
    var call = SunlogGrpc.newBlockingV2Stub(openChannel(getAddress(Transport.GRPC))).execute();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch.addRequestsBuilder().setRequestId(7).setGetSeat(createNestedRead());
    call.write(batch.build());

    assertThat(call.read().getResponses(0))
        .extracting(Response::getRequestId, Response::getOutcome)
        .containsExactly(7L, Outcome.OUTCOME_INVALID);

    batch.getRequestsBuilder(0).getGetStatusBuilder();
    call.write(batch.build());
    assertThat(call.read().getResponses(0).hasStatus()).isTrue();
  }

  @Test
  void gatewayRefusesACallThatItsEnvelopeWouldMakeUnparsable() throws Exception {
    var stub = SunlogGrpc.newBlockingV2Stub(openChannel(startGateway()));

    assertThatThrownBy(() -> stub.getSeat(createNestedRead()))
        .hasMessageContaining("Invalid protobuf");
  }

  @Test
  void gatewaysStreamsDoNotNeedTheOldestFeedRecord() throws Exception {
    fixture.node.lastFeedIndex = 20;
    fixture.node.feedPages =
        index -> {
          if (index <= 20) {
            throw new IllegalStateException("no reachable replica has index " + index);
          }
          return new FeedPage(11, 20, List.of());
        };
    Thread barriers = Thread.startVirtualThread(() -> answerBarriers(20));
    fixture.registerResource(barriers::interrupt);

    Response page =
        SunlogGrpc.newBlockingV2Stub(openChannel(startGateway()))
            .streamLog(ReadLogRequest.newBuilder().setFrom(21).build())
            .read();

    assertThat(page)
        .extracting(Response::getOutcome, Response::getIndex)
        .containsExactly(Outcome.OUTCOME_OK, 20L);
  }

  @Test
  void drainingGatewayAnswersARequestThatArrivesInItsQuietPeriod() throws Exception {
    var _ = startGateway();
    try (RawHttpClient early = new RawHttpClient(gatewayHttpAddress);
        RawHttpClient late = new RawHttpClient(gatewayHttpAddress)) {
      String read = RawHttpClient.formatRequest("GET", "/v1/events/e/seats", "");
      var _ = late.sendGet("/livez");
      early.sendText(read);
      var earlyRead = fixture.node.submissions.take();
      var drain =
          new FutureTask<Void>(
              () -> {
                gateway.drainAndClose();
                return null;
              });
      Thread.startVirtualThread(drain);
      // The wait for pending requests starts after 1 s.
      Thread.sleep(1200);
      earlyRead.callback().accept(AdapterFixture.createSeatRange(1));
      var _ = early.readAnswer();
      Thread.sleep(50);

      late.sendText(read);
      var lateRead = fixture.node.submissions.poll(200, TimeUnit.MILLISECONDS);
      assumeThat(lateRead).as("a read within the quiet period").isNotNull();
      Thread.sleep(600);
      lateRead.callback().accept(AdapterFixture.createSeatRange(1));

      assertThat(late.readAnswer().status()).isEqualTo(200);
      drain.get();
    }
  }

  private void answerBarriers(long index) {
    try {
      while (true) {
        var barrier = fixture.node.submissions.take();
        barrier.callback().accept(new Answered(index, ReadStrategy.LEADER, 0, new byte[0]));
      }
    } catch (InterruptedException _) {
      // The test has ended.
    }
  }

  /** Returns a read with the deepest unknown field that protobuf parses outside a request. */
  private static GetSeatRequest createNestedRead() {
    UnknownFieldSet fields = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < 100; depth++) {
      var field = UnknownFieldSet.Field.newBuilder().addGroup(fields).build();
      fields = UnknownFieldSet.newBuilder().addField(1000, field).build();
    }
    return GetSeatRequest.newBuilder().setEventId("e").setUnknownFields(fields).build();
  }

  /** Returns the gateway's gRPC address. */
  private InetSocketAddress startGateway() throws IOException {
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(2);
    gatewayHttpAddress = addresses.get(1);
    gateway =
        fixture.registerResource(
            new SunlogGateway(
                new GatewayConfiguration(
                    "test",
                    "gateway",
                    addresses.get(0),
                    addresses.get(1),
                    ClientSecurity.NONE,
                    List.of(Addresses.formatAddress(getAddress(Transport.GRPC))),
                    null)));
    return addresses.get(0);
  }

  private ManagedChannel openChannel(InetSocketAddress address) {
    ManagedChannel channel = NettyChannelBuilder.forAddress(address).usePlaintext().build();
    fixture.registerResource(channel::shutdownNow);
    return channel;
  }

  private InetSocketAddress getAddress(Transport transport) {
    return transport == Transport.HTTP
        ? fixture.configuration.httpAddress()
        : fixture.configuration.grpcAddress();
  }

  private Connection openConnection(Transport transport) {
    String host = getAddress(transport).getHostString();
    int port = getAddress(transport).getPort();
    return switch (transport) {
      case STREAM -> new StreamConnection(host, port, null, loop, this);
      case GRPC -> new UnaryConnection(host, port, null, loop, loop, this);
      case HTTP -> new HttpConnectionPool(host, port, null, 1, false, group, loop, this);
    };
  }

  private Response exchangeRequest(Connection connection, long requestId, Request request)
      throws InterruptedException {
    loop.execute(
        () -> {
          connection.sendRequest(requestId, request);
          connection.flushRequests();
        });
    return responses.take();
  }

  @Override
  public String getClusterHeader() {
    return ClusterHeader.encodeValue("other");
  }

  @Override
  public boolean isPending(long requestId) {
    return true;
  }

  @Override
  public void onResponse(long requestId, Response response) {
    responses.add(response);
  }

  @Override
  public void onResponse(Response response) {
    responses.add(response);
  }

  @Override
  public void onSocketBytes() {}

  @Override
  public void onFailure(String cause) {
    responses.add(Response.newBuilder().setMessage(cause).build());
  }

  @Override
  public void onRefusal(Response refusal) {
    responses.add(refusal);
  }
}
