package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.tuning.TuningPolicy;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Runs transports and raw sockets over loopback on the test's thread. The transports' clock
 * advances only when the test says so.
 */
final class TransportFixture implements AutoCloseable {
  static final Membership MEMBERSHIP = createMembership("a", "b", "c");
  private static final Duration TICK = Duration.ofMillis(10);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

  record Delivery(int sender, long bootId, Message message) {}

  record ObservedLinkEvent(int peer, LinkEvent event, int earlierDeliveryCount) {}

  /** A transport with what it has received and reported. */
  static final class Endpoint implements TransportListener {
    final List<Delivery> deliveries = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    final List<ObservedLinkEvent> linkEvents = new ArrayList<>();
    Transport transport;

    @Override
    public void receiveMessage(int sender, long senderBootId, Message message) {
      deliveries.add(new Delivery(sender, senderBootId, message));
    }

    @Override
    public void reportLinkEvent(int peer, LinkEvent event) {
      linkEvents.add(new ObservedLinkEvent(peer, event, deliveries.size()));
    }

    @Override
    public void reportWarning(String warning) {
      warnings.add(warning);
    }

    boolean hasWarning(String text) {
      return warnings.stream().anyMatch(warning -> warning.contains(text));
    }
  }

  /** A socket that collects its input, and sends only what the test writes. */
  static final class RawSocket extends SimpleChannelInboundHandler<ByteBuf> {
    final ByteBuf input = Unpooled.buffer();
    Channel channel;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      input.writeBytes(bytes);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    void sendBytes(ByteBuf bytes) {
      var _ = channel.writeAndFlush(bytes);
    }

    boolean isClosed() {
      return !channel.isOpen();
    }
  }

  final List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(3);
  Duration distantRoundTrip = Duration.ofHours(1);
  private final ManualIoEventLoop eventLoop =
      new ManualIoEventLoop(Thread.currentThread(), Sockets.createIoHandlerFactory());
  private final List<Endpoint> endpoints = new ArrayList<>();
  private long nowNanos;

  TransportFixture() throws IOException {}

  static Membership createMembership(String... ids) {
    return new Membership(Stream.of(ids).map(id -> new Membership.Member(id, "region")).toList());
  }

  TransportOptions createOptions(int self, long bootId) {
    return createOptions("cluster", MEMBERSHIP, Limits.DEFAULT, self, bootId, addresses.get(self));
  }

  TransportOptions createOptions(
      String clusterId,
      Membership membership,
      Limits limits,
      int self,
      long bootId,
      InetSocketAddress listenAddress) {
    return new TransportOptions(
        clusterId,
        LogId.deriveFrom(clusterId),
        new ReplicaOptions(membership, self, bootId, TuningPolicy.AUTOMATIC, limits),
        listenAddress,
        addresses,
        null,
        distantRoundTrip);
  }

  Endpoint startEndpoint(TransportOptions options) throws IOException {
    Endpoint endpoint = new Endpoint();
    endpoint.transport = new Transport(options, eventLoop, endpoint, nowNanos);
    endpoints.add(endpoint);
    endpoint.transport.listen();
    endpoint.transport.advanceTime(nowNanos);
    return endpoint;
  }

  void stopEndpoint(Endpoint endpoint) {
    endpoints.remove(endpoint);
    endpoint.transport.close();
    eventLoop.runNow();
  }

  RawSocket connectRawSocket(int replica) {
    RawSocket socket = new RawSocket();
    Bootstrap bootstrap = Sockets.createClientBootstrap(eventLoop).handler(socket);
    socket.channel = awaitChannel(bootstrap.connect(addresses.get(replica)));
    return socket;
  }

  /** Connects from a second loopback address, which Linux provides. */
  RawSocket connectRawSocketFromOtherHost(int replica) {
    RawSocket socket = new RawSocket();
    Bootstrap bootstrap = Sockets.createClientBootstrap(eventLoop).handler(socket);
    socket.channel =
        awaitChannel(
            bootstrap.connect(addresses.get(replica), new InetSocketAddress("127.0.0.2", 0)));
    return socket;
  }

  /** Listens in place of {@code replica}, and returns the growing list of accepted sockets. */
  List<RawSocket> listenWithRawSockets(int replica) {
    List<RawSocket> accepted = new ArrayList<>();
    awaitChannel(
        Sockets.createServerBootstrap(eventLoop)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    RawSocket socket = new RawSocket();
                    socket.channel = channel;
                    channel.pipeline().addLast(socket);
                    accepted.add(socket);
                  }
                })
            .bind(addresses.get(replica)));
    return accepted;
  }

  /** Runs the sockets, with the clock stopped, until {@code condition} holds. */
  void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout of waitUntil").isNegative();
      runSockets();
    }
  }

  /** Advances the clock in ticks, and runs the sockets after each. */
  void advanceClock(Duration duration) {
    for (long tick = duration.dividedBy(TICK); tick > 0; tick--) {
      stepClock(TICK);
      runSockets();
    }
  }

  /** Advances the clock in one step, without running the sockets. */
  void stepClock(Duration step) {
    nowNanos += step.toNanos();
    endpoints.forEach(endpoint -> endpoint.transport.advanceTime(nowNanos));
  }

  @Override
  public void close() {
    List.copyOf(endpoints).forEach(this::stopEndpoint);
    var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!eventLoop.isTerminated()) {
      eventLoop.runNow();
    }
  }

  private void runSockets() {
    endpoints.forEach(endpoint -> endpoint.transport.writeQueuedMessages());
    eventLoop.run(Duration.ofMillis(1).toNanos());
  }

  private Channel awaitChannel(ChannelFuture future) {
    waitUntil(future::isDone);
    assertThat(future.cause()).isNull();
    return future.channel();
  }
}
