package io.sunlog.node.transport;

import io.netty.channel.EventLoop;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.codec.MessageCodec;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.node.tls.TlsContexts;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the connections of one transport share: its identity, clock and listener. */
final class TransportContext {
  /** A longer step of the clock is a pause of this process, and counts as this much. */
  private static final long MAX_CLOCK_STEP_NANOS = Duration.ofMillis(100).toNanos();

  private static final long WARNING_PERIOD_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MAX_WARNINGS_PER_PERIOD = 128;
  private static final long CONNECTION_CHECK_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final Pattern CONTROL_CHARACTERS = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

  final Membership membership;
  final int self;
  final Handshake localHandshake;

  private final List<InetSocketAddress> configuredAddresses;
  private final InetSocketAddress initialAddress;
  final MessageCodec codec;
  final TransportListener listener;
  final @Nullable ReplicaTls tls;
  final EventLoop eventLoop;
  final long distantRoundTripMicros;
  final HandshakeLimiter handshakeLimiter = new HandshakeLimiter();

  private final Set<String> reportedWarnings = new HashSet<>();
  private long warningPeriodStartNanos;
  private long lastClockNanos;
  private long runningNanos;
  private long nextConnectionCheckNanos;
  private boolean connectionCheckDue;
  private @Nullable TlsContexts checkedTlsContexts;

  TransportContext(
      TransportOptions options, EventLoop eventLoop, TransportListener listener, long nowNanos) {
    this.membership = options.replica().membership();
    this.self = options.replica().self();
    this.localHandshake = Handshake.createLocal(options);
    this.configuredAddresses = options.peerAddresses();
    this.initialAddress = configuredAddresses.get(options.replica().self());
    this.codec = new MessageCodec(membership.getReplicaCount());
    this.listener = listener;
    this.tls = options.tls();
    this.eventLoop = eventLoop;
    this.distantRoundTripMicros = options.distantRoundTrip().toNanos() / 1000;
    this.lastClockNanos = nowNanos;
  }

  /**
   * Returns the time for which this process has been running. All timeouts use it, because the
   * absence of input during a pause says nothing about a connection.
   */
  long getRunningNanos() {
    return runningNanos;
  }

  /**
   * Returns whether this tick checks the timers and certificate authority of each connection, of
   * which a replica can have hundreds.
   */
  boolean isConnectionCheckDue() {
    return connectionCheckDue;
  }

  void advanceTime(long nowNanos) {
    runningNanos += Math.min(nowNanos - lastClockNanos, MAX_CLOCK_STEP_NANOS);
    lastClockNanos = nowNanos;
    handshakeLimiter.startTick();
    TlsContexts tlsContexts = tls == null ? null : tls.getContexts();
    connectionCheckDue =
        runningNanos >= nextConnectionCheckNanos
            || !Objects.equals(tlsContexts, checkedTlsContexts);
    checkedTlsContexts = tlsContexts;
    if (connectionCheckDue) {
      nextConnectionCheckNanos = runningNanos + CONNECTION_CHECK_INTERVAL_NANOS;
    }
    if (runningNanos - warningPeriodStartNanos >= WARNING_PERIOD_NANOS) {
      warningPeriodStartNanos = runningNanos;
      reportedWarnings.clear();
    }
  }

  /** Reports {@code warning}, which may quote a peer, as one line and once in each period. */
  void reportWarning(String warning) {
    if (reportedWarnings.size() < MAX_WARNINGS_PER_PERIOD && reportedWarnings.add(warning)) {
      listener.reportWarning(CONTROL_CHARACTERS.matcher(warning).replaceAll("?"));
    }
  }

  /** See {@link Handshake#formerAddress}. */
  @Nullable InetSocketAddress findFormerAddress() {
    return initialAddress.equals(configuredAddresses.get(self)) ? null : initialAddress;
  }
}
