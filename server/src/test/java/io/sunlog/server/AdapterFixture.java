package io.sunlog.server;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.server.grpc.GrpcServer;
import io.sunlog.server.http.HttpServer;
import io.sunlog.server.monitoring.TrafficHistory;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.ClientMemory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.service.FeedService;
import io.sunlog.server.service.RequestService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;

/** Both listeners of a {@link ManualNode} with the smallest documented heap, and their clients. */
final class AdapterFixture {
  final ManualNode node = new ManualNode();
  final AtomicLong clockNanos = new AtomicLong();
  final ClientMemory memory = new ClientMemory(256L << 20, clockNanos::get);
  final ServerConfiguration configuration;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final ClientNetwork network;

  AdapterFixture(ServerConfiguration configuration, int maxConnections) throws IOException {
    this.configuration = configuration;
    network =
        registerResource(
            new ClientNetwork(maxConnections, memory, node.getEventLoopMigrator(), () -> 0));
    FeedService feed = registerResource(new FeedService(node, configuration.node()));
    TrafficHistory traffic = new TrafficHistory(configuration.node().membership());
    RequestService service = new RequestService(node, configuration.node(), feed, network, traffic);
    ClientSecurity security = configuration.getClientSecurity();
    registerResource(new GrpcServer(configuration.grpcAddress(), service, network, security));
    Monitoring monitoring =
        registerResource(
            new Monitoring(node, configuration, traffic, service.getStreamHub(), Map::of));
    registerResource(
        new HttpServer(
            configuration.httpAddress(), service, monitoring.getResources(), network, security));
  }

  static Outcome createSeatRange(int seatCount) {
    byte[] states = new byte[seatCount];
    Arrays.fill(states, (byte) 'f');
    return new Outcome.Answered(
        1, ReadStrategy.LEADER, 0, ResultCodec.encodeResult(new Result.SeatRange(0, states)));
  }

  /** Gives {@code outcome} to the next {@code count} requests, and waits until each is encoded. */
  void answerRequests(int count, Outcome outcome) throws InterruptedException {
    for (int index = 0; index < count; index++) {
      node.submissions.take().callback().accept(outcome);
    }
    waitForQueuedTasks();
  }

  void waitForQueuedTasks() {
    network.getEventLoops().forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
  }

  /** Blocks every event loop until the returned future is completed. */
  CompletableFuture<Void> pauseEventLoops() {
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    for (var loop : network.getEventLoops()) {
      CompletableFuture<Void> pause = new CompletableFuture<>();
      loop.execute(
          () -> {
            pause.complete(null);
            resumption.join();
          });
      pause.join();
    }
    return resumption;
  }

  Socket connectSocket(InetSocketAddress address) throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    Socket socket =
        registerResource(isSecured() ? context.getSocketFactory().createSocket() : new Socket());
    socket.setReceiveBufferSize(128 << 10);
    socket.setSendBufferSize(128 << 10);
    socket.connect(address);
    return socket;
  }

  /** Returns the server's side of {@code socket}. */
  ClientConnection findConnection(Socket socket) {
    return network
        .getConnectionLimiter()
        .findConnection(socket.getRemoteSocketAddress(), socket.getLocalSocketAddress());
  }

  RawHttpClient connectHttp() throws Exception {
    return new RawHttpClient(connectSocket(configuration.httpAddress()));
  }

  /** Returns a channel with a small window, which sends {@code token} unless that is null. */
  ManagedChannel connectGrpc(String token) throws IOException {
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(configuration.grpcAddress()).flowControlWindow(64 << 10);
    if (isSecured()) {
      builder.sslContext(
          GrpcSslContexts.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE).build());
    } else {
      builder.usePlaintext();
    }
    if (token != null) {
      Metadata headers = new Metadata();
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
      builder.intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
    }
    ManagedChannel channel = builder.build();
    resources.push(channel::shutdownNow);
    return channel;
  }

  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  private boolean isSecured() {
    return configuration.getClientSecurity().isEnabled();
  }

  <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }
}
