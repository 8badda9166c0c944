package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.sunlog.node.codec.MalformedMessageException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a connection do: handshake, framing, keepalives and timeouts. It is the last
 * handler of its pipeline and sees only plaintext, so a TLS handler can precede it.
 *
 * <p>Each end sends keepalives on its own schedule, not as replies. The idle timeout therefore
 * limits the gaps in the input, and not the round trip.
 */
abstract class Connection extends ByteToMessageDecoder {
  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(4);
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);
  private static final long KEEPALIVE_INTERVAL_NANOS = Duration.ofMillis(750).toNanos();

  /**
   * The additional connections of distant links are many and mostly idle. Their keepalives are
   * rarer, and all leave in the same tick, which wakes each peer once.
   */
  private static final long ADDITIONAL_KEEPALIVE_INTERVAL_NANOS = Duration.ofMillis(2500).toNanos();

  private static final Duration ADDITIONAL_IDLE_TIMEOUT = Duration.ofSeconds(5);

  private enum State {
    CONNECTING,
    AWAITING_HANDSHAKE,
    ESTABLISHED,
    /** Input is discarded until the peer has read this end's handshake and closed. */
    REFUSED,
    CLOSED
  }

  private final TransportContext context;
  private final Channel channel;
  private final @Nullable PeerAuthenticator authenticator;
  private State state = State.CONNECTING;
  private long timerStartNanos;
  private long lastSendNanos;
  private boolean handshakeSent;
  private boolean additional;
  private @Nullable ChannelFuture lastWrite;

  /**
   * Adds TLS to the pipeline of {@code channel}, if the transport uses it.
   *
   * @param expectedPeerId the replica that this end connects to, or null for an accepted connection
   */
  Connection(TransportContext context, Channel channel, @Nullable String expectedPeerId) {
    this.context = context;
    this.channel = channel;
    this.authenticator = PeerAuthenticator.addToPipeline(context, channel, expectedPeerId);
    this.timerStartNanos = context.getRunningNanos();
  }

  /** Names this connection in warnings. */
  abstract String getDescription();

  /** Called when the TCP connection is open. */
  abstract void handleOpen();

  /** Returns why {@code handshake} is refused, or null to establish the connection. */
  abstract @Nullable String checkHandshake(Handshake handshake);

  /** Called with the handshake that established the connection. */
  abstract void handleHandshake(Handshake handshake);

  /** Called after a refusal, with the peer's handshake if it was readable. */
  abstract void handleRefusal(@Nullable Handshake handshake);

  /** Called with the body of each frame other than a keepalive. */
  abstract void handleSegment(ByteBuf body);

  /** Called when the input ends within a frame. */
  void handlePartialFrame() {}

  /** Called once, when the connection closes for any reason. */
  abstract void handleClose();

  /**
   * Returns whether the TCP connection is open, whether or not the peer's handshake has arrived.
   */
  final boolean isOpen() {
    return state != State.CONNECTING && state != State.CLOSED;
  }

  /** Records that this is not the first connection of its link. */
  final void markAdditional() {
    additional = true;
  }

  /** Returns why the peer's certificate is not that of {@code replicaId}, or null. */
  final @Nullable String findCertificateMismatch(String replicaId) {
    return authenticator == null ? null : authenticator.findMismatch(replicaId);
  }

  /** Returns whether the kernel has yet to take all of the last write. */
  final boolean hasIncompleteWrite() {
    return lastWrite != null && !lastWrite.isDone();
  }

  /**
   * Writes and releases {@code frames}. Callers bound the output by {@link #hasIncompleteWrite}.
   */
  final void writeFrames(ByteBuf frames) {
    lastSendNanos = context.getRunningNanos();
    lastWrite =
        channel
            .writeAndFlush(frames)
            .addListener(
                result -> {
                  if (!result.isSuccess() && channel.isOpen()) {
                    channel.pipeline().fireExceptionCaught(result.cause());
                  }
                });
  }

  /** Closes the connection if a timeout has expired, and sends a keepalive if one is due. */
  final void checkTimers() {
    if (authenticator != null) {
      authenticator.checkAuthorities(this);
    }
    switch (state) {
      case CONNECTING -> checkTimeout(CONNECT_TIMEOUT, "not connected");
      case AWAITING_HANDSHAKE, REFUSED -> checkTimeout(HANDSHAKE_TIMEOUT, "no valid handshake");
      case ESTABLISHED ->
          checkTimeout(additional ? ADDITIONAL_IDLE_TIMEOUT : IDLE_TIMEOUT, "nothing received");
      case CLOSED -> {}
    }
    if (handshakeSent && isOpen() && !hasIncompleteWrite() && isKeepaliveDue()) {
      writeFrames(Frames.createKeepalive());
    }
  }

  final void sendHandshake(Handshake handshake) {
    handshakeSent = true;
    writeFrames(handshake.encode());
  }

  /** Closes the connection and reports {@code reason}. */
  final void abort(String reason) {
    if (state != State.CLOSED && state != State.REFUSED) {
      context.reportWarning(getDescription() + " failed: " + reason);
    }
    disconnect();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
  final void disconnect() {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      channel.close();
      handleClose();
    }
  }

  @Override
  public final void channelActive(ChannelHandlerContext handlerContext) {
    if (state == State.CONNECTING) {
      state = State.AWAITING_HANDSHAKE;
      timerStartNanos = context.getRunningNanos();
      handleOpen();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext handlerContext) throws Exception {
    abort("closed by the peer");
    super.channelInactive(handlerContext);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    abort(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  @Override
  protected final void decode(
      ChannelHandlerContext handlerContext, ByteBuf input, List<Object> unusedOutput) {
    if (state == State.AWAITING_HANDSHAKE) {
      readHandshake(input);
    }
    if (state == State.ESTABLISHED) {
      timerStartNanos = context.getRunningNanos();
      readFrames(input);
    }
    if (state == State.REFUSED || state == State.CLOSED) {
      input.skipBytes(input.readableBytes());
    }
  }

  private void readHandshake(ByteBuf input) {
    Handshake handshake;
    try {
      handshake = Handshake.readFrom(input);
    } catch (MalformedMessageException e) {
      refuse(null, String.valueOf(e.getMessage()));
      return;
    }
    if (handshake == null) {
      return;
    }
    String mismatch = checkHandshake(handshake);
    if (mismatch == null) {
      state = State.ESTABLISHED;
      handleHandshake(handshake);
    } else {
      refuse(handshake, mismatch);
    }
  }

  private void refuse(@Nullable Handshake handshake, String reason) {
    state = State.REFUSED;
    context.reportWarning(getDescription() + " is refused: " + reason);
    handleRefusal(handshake);
  }

  private void readFrames(ByteBuf input) {
    try {
      while (state == State.ESTABLISHED) {
        ByteBuf body = Frames.readFrame(input, Segments.MAX_BODY_BYTES);
        if (body == null) {
          if (input.isReadable()) {
            handlePartialFrame();
          }
          return;
        }
        if (body.isReadable()) {
          handleSegment(body);
        }
      }
    } catch (MalformedMessageException e) {
      abort("malformed input: " + e.getMessage());
    }
  }

  private boolean isKeepaliveDue() {
    long nowNanos = context.getRunningNanos();
    return additional
        ? nowNanos / ADDITIONAL_KEEPALIVE_INTERVAL_NANOS
            > lastSendNanos / ADDITIONAL_KEEPALIVE_INTERVAL_NANOS
        : nowNanos - lastSendNanos >= KEEPALIVE_INTERVAL_NANOS;
  }

  private void checkTimeout(Duration timeout, String problem) {
    if (context.getRunningNanos() - timerStartNanos >= timeout.toNanos()) {
      abort(problem + " within " + timeout.toSeconds() + " s");
    }
  }
}
