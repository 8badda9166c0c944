package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ManualIoEventLoop;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages between this replica and its peers, over one outbound link for each peer and
 * lane. Messages may be lost, but never block the caller. Only the thread that runs the event loop
 * may use it.
 */
public final class Transport implements AutoCloseable {
  private static final int INITIAL_MESSAGE_BUFFER_BYTES = 64 << 10;

  private final TransportContext context;
  private final ManualIoEventLoop eventLoop;
  private final InetSocketAddress listenAddress;
  private final InboundConnections inboundConnections;
  private final List<OutboundLink> links = new ArrayList<>();
  private final List<Map<Lane, OutboundLink>> linksByPeer = new ArrayList<>();
  private final ByteBuf messageBuffer =
      ByteBufAllocator.DEFAULT.ioBuffer(INITIAL_MESSAGE_BUFFER_BYTES);

  /** Each link has at most one lookup outstanding, which bounds the threads. */
  private final ExecutorService resolverExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sunlog-resolver").daemon().factory());

  private @Nullable Channel serverChannel;

  /**
   * Creates a transport, which connects at the first {@link #advanceTime}.
   *
   * @param eventLoop uses {@link Sockets#createIoHandlerFactory}
   */
  public Transport(
      TransportOptions options,
      ManualIoEventLoop eventLoop,
      TransportListener listener,
      long nowNanos) {
    this.context = new TransportContext(options, eventLoop, listener, nowNanos);
    this.eventLoop = eventLoop;
    this.listenAddress = options.listenAddress();
    for (int peer = 0; peer < context.membership.getReplicaCount(); peer++) {
      Map<Lane, OutboundLink> peerLinks = new EnumMap<>(Lane.class);
      if (peer != context.self) {
        String peerId = context.membership.getId(peer);
        int peerIndex = peer;
        Supplier<InetSocketAddress> address = () -> options.peerAddresses().get(peerIndex);
        for (Lane lane : Lane.values()) {
          peerLinks.put(lane, new OutboundLink(context, resolverExecutor, peerId, address, lane));
        }
      }
      linksByPeer.add(peerLinks);
      links.addAll(peerLinks.values());
    }
    this.inboundConnections = new InboundConnections(context, this::handlePeerContact);
  }

  /** Returns the most sockets that one of {@code replicaCount} replicas has open to its peers. */
  public static int computeMaxSocketCount(int replicaCount) {
    int linkCount = 2 * Lane.values().length * (replicaCount - 1);
    return linkCount * ConnectionGroup.MAX_CONNECTION_COUNT
        + InboundConnections.MAX_UNIDENTIFIED_COUNT;
  }

  /** Binds the listen address. It runs the event loop until that is done. */
  public void listen() throws IOException {
    ChannelFuture binding =
        Sockets.createServerBootstrap(eventLoop)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    inboundConnections.acceptChannel(channel);
                  }
                })
            .bind(Sockets.resolveAddress(listenAddress));
    while (!binding.isDone()) {
      eventLoop.runNow();
    }
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on %s: %s"
              .formatted(Sockets.formatAddress(listenAddress), binding.cause().getMessage()),
          binding.cause());
    }
    serverChannel = binding.channel();
  }

  /** Encodes {@code message} once, and queues it for each peer in the set {@code recipients}. */
  public void sendMessage(int recipients, Message message) {

    if (recipients == ReplicaSets.EMPTY) {
      return;
    }
    context.codec.encodeMessage(message, messageBuffer.clear());
    if (messageBuffer.readableBytes() > MessageFrames.MAX_BODY_BYTES) {
      context.reportWarning(
          "dropping a %s: it exceeds the frame limit of %d bytes"
              .formatted(message.getClass().getSimpleName(), MessageFrames.MAX_BODY_BYTES));
      messageBuffer.clear().capacity(INITIAL_MESSAGE_BUFFER_BYTES);
      return;
    }
    Lane lane = message.getLane();
    for (int remaining = recipients; remaining != 0; remaining &= remaining - 1) {
      OutboundLink link = linksByPeer.get(Integer.numberOfTrailingZeros(remaining)).get(lane);
      if (link == null) {
        throw new IllegalArgumentException(
            "recipients of a " + message.getClass().getSimpleName() + " include the sender");
      }
      link.sendMessage(messageBuffer);
    }
  }

  /** Writes the queued messages, with one system call for each connection that has any. */
  public void writeQueuedMessages() {
    for (OutboundLink link : links) {
      link.writeQueuedFrames();
    }
  }

  /** Drives timeouts, keepalives and reconnection. Call it about every 10 ms. */
  public void advanceTime(long nowNanos) {
    context.advanceTime(nowNanos);
    links.forEach(OutboundLink::checkTimers);
    if (context.isConnectionCheckDue()) {
      inboundConnections.checkTimers();
    }
  }

  /** Closes every socket. The event loop must run once more to release them. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
  public void close() {
    if (serverChannel != null) {
      serverChannel.close();
    }
    links.forEach(OutboundLink::close);
    inboundConnections.close();
    resolverExecutor.shutdownNow();
    messageBuffer.release();
  }

  private void handlePeerContact(
      int peer, long bootId, boolean restarted, @Nullable InetSocketAddress formerAddress) {
    linksByPeer
        .get(peer)
        .values()
        .forEach(link -> link.handlePeerContact(bootId, restarted, formerAddress));
  }
}
