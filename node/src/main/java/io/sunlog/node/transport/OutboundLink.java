package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.sunlog.core.message.Lane;
import io.sunlog.node.codec.MalformedMessageException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages of one lane to one peer, and reconnects when its connection fails. Messages
 * follow the handshake without waiting for the peer's, which saves a round trip: the peer decodes
 * none of them unless it accepts the handshake.
 */
final class OutboundLink {
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(320).toNanos();

  private final TransportContext context;
  private final EventLoop eventLoop;
  private final Executor resolverExecutor;
  private final String peerId;
  private final Supplier<InetSocketAddress> addressSupplier;
  private final Lane lane;
  private final String overflowWarning;

  private @Nullable OutboundConnection connection;
  private InetSocketAddress address;
  private boolean resolving;
  private boolean closed;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long nextAttemptNanos;

  OutboundLink(
      TransportContext context,
      EventLoop eventLoop,
      Executor resolverExecutor,
      String peerId,
      Supplier<InetSocketAddress> addressSupplier,
      Lane lane) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.resolverExecutor = resolverExecutor;
    this.peerId = peerId;
    this.addressSupplier = addressSupplier;
    this.address = addressSupplier.get();
    this.lane = lane;
    this.overflowWarning =
        "dropping messages to %s: the %s send buffer of %d bytes is full"
            .formatted(peerId, lane, getCapacityBytes(lane));
  }

  static int getCapacityBytes(Lane lane) {
    return switch (lane) {
      case CONTROL -> 256 << 10;
      case DATA -> 32 << 20;
      case BULK -> 16 << 20;
    };
  }

  /** Queues a copy of {@code frame}, or drops it if the link is disconnected or full. */
  void sendFrame(ByteBuf frame) {
    if (connection != null && connection.isOpen() && !connection.offerFrame(frame)) {
      context.reportWarning(overflowWarning);
    }
  }

  void writeQueuedFrames() {
    if (connection != null) {
      connection.writeQueuedFrames();
    }
  }

  void checkTimers() {
    if (connection != null && connection.authenticator != null) {
      connection.authenticator.checkAuthorities(connection);
    }
    if (connection != null && !address.equals(addressSupplier.get())) {
      connection.disconnect();
    }
    if (connection != null) {
      connection.checkTimers();
    } else if (context.getRunningNanos() >= nextAttemptNanos) {
      startAttempt();
    }
  }

  /**
   * Reconnects at once if necessary, because the peer has just connected with {@code bootId}.
   *
   * @param restarted whether the peer had another boot id before. An attempt that has had no answer
   *     may then have reached the former process
   */
  void handlePeerContact(long bootId, boolean restarted) {
    if (connection != null
        && connection.peerBootId != bootId
        && (restarted || connection.peerBootId != 0)) {
      connection.disconnect();
    }
    if (connection == null) {
      startAttempt();
    }
  }

  void close() {
    closed = true;
    if (connection != null) {
      connection.disconnect();
    }
  }

  private void startAttempt() {
    if (!resolving && !closed) {
      resolving = true;
      InetSocketAddress target = addressSupplier.get();
      address = target;
      resolverExecutor.execute(() -> resolveAndConnect(target));
    }
  }

  /** Runs on a resolver thread, because a name lookup may block for seconds. */
  private void resolveAndConnect(InetSocketAddress target) {
    Runnable nextStep;
    try {
      InetSocketAddress resolvedAddress = Sockets.resolveAddress(target);
      nextStep = () -> connect(resolvedAddress);
    } catch (UnknownHostException e) {
      nextStep = () -> failAttempt("the host name cannot be resolved");
    }
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(nextStep);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  private void connect(InetSocketAddress resolvedAddress) {
    if (closed) {
      return;
    }
    // On the event loop's thread, registration completes before it returns.
    ChannelFuture registration =
        Sockets.createClientBootstrap(eventLoop)
            .handler(new ChannelInboundHandlerAdapter())
            .register();
    if (!registration.isSuccess()) {
      failAttempt("no socket: " + registration.cause());
      return;
    }
    Channel channel = registration.channel();
    OutboundConnection attempt = new OutboundConnection(channel);
    resolving = false;
    connection = attempt;
    channel.pipeline().addLast(attempt);
    channel
        .connect(resolvedAddress)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                attempt.abort(String.valueOf(result.cause().getMessage()));
              }
            });
  }

  /** It omits the lane, so that one warning stands for the three links to a peer. */
  private String describeLink() {
    return "the connection to " + peerId + " at " + Sockets.formatAddress(address);
  }

  private void failAttempt(String reason) {
    resolving = false;
    context.reportWarning(describeLink() + " failed: " + reason);
    scheduleNextAttempt();
  }

  private void scheduleNextAttempt() {
    nextAttemptNanos = context.getRunningNanos() + backoffNanos;
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
  }

  private final class OutboundConnection extends Connection {
    private final @Nullable PeerAuthenticator authenticator;

    /** 0 until the peer's handshake has arrived. */
    private long peerBootId;

    OutboundConnection(Channel channel) {
      super(context, channel, getCapacityBytes(lane));
      authenticator = PeerAuthenticator.addToPipeline(context, channel, peerId);
    }

    @Override
    String getDescription() {
      return describeLink();
    }

    @Override
    void handleOpen() {
      sendHandshake(peerId, lane);
    }

    @Override
    @Nullable String checkHandshake(Handshake handshake) {
      String mismatch = handshake.findMismatch(context.localHandshake);
      return mismatch != null
          ? mismatch
          : Handshake.describeMismatch("the replica id", handshake.senderId(), peerId);
    }

    @Override
    void handleHandshake(Handshake handshake) {
      peerBootId = handshake.bootId();
      backoffNanos = MIN_BACKOFF_NANOS;
    }

    @Override
    void handleRefusal(@Nullable Handshake handshake) {
      disconnect();
    }

    @Override
    void handleFrame(ByteBuf body) {
      throw new MalformedMessageException("the accepting end may send only keepalives");
    }

    @Override
    void handleClose() {
      connection = null;
      scheduleNextAttempt();
    }
  }
}
