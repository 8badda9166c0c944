package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.codec.MalformedMessageException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The accepted connections: those of one stream for each peer and lane, all from the peer's latest
 * boot, and a bounded number that have not identified themselves.
 */
final class InboundConnections {
  /** More than the lanes of the largest cluster. Beyond it, the busiest host loses its oldest. */
  static final int MAX_UNIDENTIFIED_COUNT = 128;

  private static final long PROGRESS_REPORT_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** Receives each accepted handshake. */
  interface ContactListener {
    void handlePeerContact(
        int peer, long bootId, boolean restarted, @Nullable InetSocketAddress formerAddress);
  }

  private record LinkId(int peer, Lane lane) {}

  private final TransportContext context;
  private final ContactListener contactListener;
  private final SequencedSet<InboundConnection> unidentified = new LinkedHashSet<>();
  private final List<InboundConnection> identified = new ArrayList<>();
  private final long[] peerBootIds;

  /** For each peer, the accept number of the connection that introduced its latest boot id. */
  private final long[] bootAcceptNumbers;

  /** The highest stream number of each link's latest boot, also after that stream has closed. */
  private final Map<LinkId, Long> lastStreamNumbers = new HashMap<>();

  /** For each lane and peer, the time of the last message, or report of a partial one. */
  private final Map<Lane, long[]> lastProgressNanos = new EnumMap<>(Lane.class);

  private long acceptCount;

  InboundConnections(TransportContext context, ContactListener contactListener) {
    this.context = context;
    this.contactListener = contactListener;
    this.peerBootIds = new long[context.membership.getReplicaCount()];
    this.bootAcceptNumbers = new long[peerBootIds.length];
    for (Lane lane : Lane.values()) {
      lastProgressNanos.put(lane, new long[peerBootIds.length]);
    }
  }

  void acceptChannel(Channel channel) {
    if (unidentified.size() == MAX_UNIDENTIFIED_COUNT) {
      findOldestOfBusiestHost()
          .abort("more than " + MAX_UNIDENTIFIED_COUNT + " connections have sent no handshake");
    }
    InboundConnection connection = new InboundConnection(channel, ++acceptCount);
    unidentified.add(connection);
    Sockets.enlargeReceiveWindow(channel);
    channel.pipeline().addLast(connection);
  }

  /** A flood from one host thus closes no connection of another. */
  private InboundConnection findOldestOfBusiestHost() {
    Map<String, Integer> countsByHost = new HashMap<>();
    unidentified.forEach(connection -> countsByHost.merge(connection.host, 1, Integer::sum));
    // Of equal elements, max returns the first.
    return Collections.max(
        unidentified,
        Comparator.comparingInt(connection -> countsByHost.getOrDefault(connection.host, 0)));
  }

  void checkTimers() {
    listConnections().forEach(Connection::checkTimers);
  }

  void close() {
    listConnections().forEach(Connection::disconnect);
  }

  /** Returns a copy, because a connection that closes removes itself. */
  private List<InboundConnection> listConnections() {
    List<InboundConnection> connections = new ArrayList<>(identified);
    connections.addAll(unidentified);
    return connections;
  }

  /**
   * Returns whether a later stream or boot has replaced that of {@code candidate}, or its stream
   * has closed. Handshakes can arrive in another order than their connections.
   */
  private boolean isSuperseded(InboundConnection candidate) {
    int peer = candidate.peer;
    if (candidate.bootId != peerBootIds[peer]) {
      return candidate.acceptNumber < bootAcceptNumbers[peer];
    }
    Long lastStreamNumber = lastStreamNumbers.get(new LinkId(peer, candidate.lane));
    return lastStreamNumber != null
        && candidate.streamNumber <= lastStreamNumber
        && identified.stream().noneMatch(candidate::hasSameStream);
  }

  private void registerConnection(InboundConnection connection) {
    int peer = connection.peer;
    long formerBootId = peerBootIds[peer];
    boolean newBoot = connection.bootId != formerBootId;
    if (newBoot) {
      peerBootIds[peer] = connection.bootId;
      bootAcceptNumbers[peer] = connection.acceptNumber;
      lastStreamNumbers.keySet().removeIf(link -> link.peer() == peer);
    }
    Long formerStreamNumber =
        lastStreamNumbers.put(new LinkId(peer, connection.lane), connection.streamNumber);
    if (formerStreamNumber != null && formerStreamNumber != connection.streamNumber) {
      context.listener.reportLinkEvent(peer, LinkEvent.getReopenedEvent(connection.lane));
    }
    int siblingCount = 0;
    for (InboundConnection other : List.copyOf(identified)) {
      if (other.hasSameStream(connection)) {
        siblingCount++;
        connection.stream = other.stream;
        connection.deltaCodec = other.deltaCodec;
        connection.markAdditional();
      } else if (other.hasSameLink(connection) || (newBoot && other.peer == peer)) {
        other.replaced = true;
        other.disconnect();
      }
    }
    if (siblingCount == ConnectionGroup.MAX_CONNECTION_COUNT) {
      connection.abort("its stream has " + siblingCount + " connections already");
      return;
    }
    unidentified.remove(connection);
    identified.add(connection);
    contactListener.handlePeerContact(
        peer, connection.bootId, newBoot && formerBootId != 0, connection.formerAddress);
  }

  private final class InboundConnection extends Connection {
    private final long acceptNumber;
    private final String host;
    private String origin;
    private int peer = Membership.NO_REPLICA;
    private Lane lane = Lane.CONTROL;
    private long bootId;
    private long streamNumber;
    private @Nullable InetSocketAddress formerAddress;
    private DeltaCodec deltaCodec = new DeltaCodec();

    /** Whether this end closes it, because the peer has opened a later stream. */
    private boolean replaced;

    /** Null until the handshake has arrived. */
    private @Nullable ReceiveStream stream;

    InboundConnection(Channel channel, long acceptNumber) {
      super(context, channel, null);
      this.acceptNumber = acceptNumber;
      this.host = Sockets.getRemoteHost(channel);
      // It omits the port, so that one warning stands for all attempts from a host.
      this.origin = host;
    }

    boolean hasSameLink(InboundConnection other) {
      return peer == other.peer && lane == other.lane;
    }

    boolean hasSameStream(InboundConnection other) {
      return hasSameLink(other) && bootId == other.bootId && streamNumber == other.streamNumber;
    }

    @Override
    String getDescription() {
      return "the connection from " + origin;
    }

    @Override
    void handleOpen() {}

    @Override
    @Nullable String checkHandshake(Handshake handshake) {
      origin = "\"" + handshake.senderId() + "\" at " + origin;
      String mismatch = handshake.findMismatch(context.localHandshake);
      if (mismatch != null) {
        return mismatch;
      }
      int sender = context.membership.findReplica(handshake.senderId());
      if (sender == Membership.NO_REPLICA || sender == context.self) {
        return "the sender id is not that of a peer";
      }
      return findCertificateMismatch(handshake.senderId());
    }

    @Override
    void handleHandshake(Handshake handshake) {
      peer = context.membership.findReplica(handshake.senderId());
      lane = handshake.lane();
      bootId = handshake.bootId();
      formerAddress = handshake.formerAddress();
      streamNumber = handshake.streamNumber();
      stream = new ReceiveStream(OutboundLink.getCapacityBytes(lane));
      if (isSuperseded(this)) {
        disconnect();
      } else {

        registerConnection(this);
      }
      if (isOpen()) {
        sendReply(handshake.senderId());
      }
    }

    /** Answers all the same, so that the peer can report both values too. */
    @Override
    void handleRefusal(@Nullable Handshake handshake) {
      sendReply(handshake == null ? "" : handshake.senderId());
    }

    @Override
    void handleSegment(ByteBuf body) {
      Objects.requireNonNull(stream).receiveSegment(body, this::deliverMessage);
      if (stream.hasPartialFrame()) {
        handlePartialFrame();
      }
    }

    @Override
    void handlePartialFrame() {
      long[] progressNanos = Objects.requireNonNull(lastProgressNanos.get(lane));
      if (lane != Lane.CONTROL
          && context.getRunningNanos() - progressNanos[peer] >= PROGRESS_REPORT_INTERVAL_NANOS) {
        progressNanos[peer] = context.getRunningNanos();
        context.listener.reportLinkEvent(
            peer,
            lane == Lane.DATA ? LinkEvent.PARTIAL_DATA_MESSAGE : LinkEvent.PARTIAL_BULK_MESSAGE);
      }
    }

    private void sendReply(String receiverId) {
      sendHandshake(context.localHandshake.addressTo(receiverId, lane, streamNumber));
    }

    private void deliverMessage(ByteBuf body) {
      Message message =
          context.codec.decodeMessage(lane == Lane.CONTROL ? deltaCodec.decodeDelta(body) : body);
      if (message.getLane() != lane) {
        throw new MalformedMessageException(
            "a " + message.getLane() + " message arrived on the " + lane + " lane");
      }
      Objects.requireNonNull(lastProgressNanos.get(lane))[peer] = context.getRunningNanos();
      context.listener.receiveMessage(peer, bootId, message);
    }

    @Override
    void handleClose() {
      unidentified.remove(this);
      if (identified.remove(this)
          && lane == Lane.DATA
          && !replaced
          && identified.stream().noneMatch(this::hasSameLink)) {
        context.listener.reportLinkEvent(peer, LinkEvent.DATA_STREAM_CLOSED);
      }
    }
  }
}
