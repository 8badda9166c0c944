package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.LinkEvent;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages of one lane to one peer, and reconnects when its connections fail. A peer
 * whose address is changed listens at the former one until it restarts, so the link uses that until
 * the new one answers.
 */
final class OutboundLink {
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(320).toNanos();
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final TransportContext context;
  private final Executor resolverExecutor;
  private final String peerId;
  private final Supplier<InetSocketAddress> addressSupplier;
  private final Lane lane;
  private final String overflowWarning;

  private @Nullable ConnectionGroup group;
  private long streamCount;
  private InetSocketAddress address;

  /** Where the peer last answered, or says that it listens. */
  private InetSocketAddress knownAddress;

  /** Tries the configured address while {@link #group} is connected to another. */
  private @Nullable ConnectionGroup probe;

  private boolean triesKnownAddress;
  private long nextProbeNanos;
  private boolean resolvingProbe;
  private boolean resolving;
  private boolean closed;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long nextAttemptNanos;

  OutboundLink(
      TransportContext context,
      Executor resolverExecutor,
      String peerId,
      Supplier<InetSocketAddress> addressSupplier,
      Lane lane) {
    this.context = context;
    this.resolverExecutor = resolverExecutor;
    this.peerId = peerId;
    this.addressSupplier = addressSupplier;
    this.address = addressSupplier.get();
    this.knownAddress = address;
    this.lane = lane;
    this.overflowWarning =
        "dropping messages to %s: the %s send buffer of %d bytes is full"
            .formatted(peerId, lane, getCapacityBytes(lane));
  }

  static int getCapacityBytes(Lane lane) {
    return switch (lane) {
      case CONTROL -> 256 << 10;
      case DATA -> 32 << 20;
      case BULK -> 48 << 20;
    };
  }

  /** Queues a copy of {@code message}, or drops it if the link is disconnected or full. */
  void sendMessage(ByteBuf message) {
    if (group != null && group.isOpen() && !group.offerMessage(message)) {
      context.reportWarning(overflowWarning);
    }
  }

  void writeQueuedFrames() {
    if (group != null) {
      group.writeQueuedFrames();
    }
  }

  void checkTimers() {
    if (group != null && group.getPeerBootId() != 0) {
      knownAddress = address;
      probeConfiguredAddress(group);
    } else if (group != null && !address.equals(addressSupplier.get()) && !triesKnownAddress) {
      group.close();
    }
    if (group != null) {
      group.checkTimers();
    } else if (context.getRunningNanos() >= nextAttemptNanos) {
      startAttempt();
    }
  }

  /**
   * Reconnects at once if necessary, because the peer has just connected with {@code bootId}.
   *
   * @param restarted whether the peer had another boot id before. An attempt that has had no answer
   *     may then have reached the former process
   * @param formerAddress see {@link Handshake#formerAddress}
   */
  void handlePeerContact(
      long bootId, boolean restarted, @Nullable InetSocketAddress formerAddress) {
    if (group != null
        && group.getPeerBootId() != bootId
        && (restarted || group.getPeerBootId() != 0)) {
      group.close();
    }
    if (restarted || formerAddress != null) {
      knownAddress = formerAddress == null ? addressSupplier.get() : formerAddress;
    }
    if (group == null) {
      triesKnownAddress = formerAddress != null;
      startAttempt();
    }
  }

  void close() {
    closed = true;
    if (group != null) {
      group.close();
    }
  }

  private void startAttempt() {
    if (!resolving && !closed) {
      resolving = true;
      InetSocketAddress target = triesKnownAddress ? knownAddress : addressSupplier.get();
      address = target;
      resolverExecutor.execute(
          () ->
              resolveAndConnect(
                  target, this::connect, () -> failAttempt("the host name cannot be resolved")));
    }
  }

  /** Closes {@code established} once the peer has answered at another, configured address. */
  private void probeConfiguredAddress(ConnectionGroup established) {
    InetSocketAddress target = addressSupplier.get();
    if (probe != null && probe.getPeerBootId() != 0) {
      established.close();
    } else if (probe != null) {
      probe.checkTimers();
    } else if (!address.equals(target)
        && !resolvingProbe
        && context.getRunningNanos() >= nextProbeNanos) {
      resolvingProbe = true;
      nextProbeNanos = context.getRunningNanos() + PROBE_INTERVAL_NANOS;
      resolverExecutor.execute(
          () -> resolveAndConnect(target, this::connectProbe, () -> resolvingProbe = false));
    }
  }

  private void connectProbe(InetSocketAddress resolvedAddress) {
    resolvingProbe = false;
    if (group != null && group.getPeerBootId() != 0 && !address.equals(addressSupplier.get())) {
      probe =
          new ConnectionGroup(
              context,
              createHandshake(),
              resolvedAddress,
              describeLink(resolvedAddress),
              () -> probe = null);
      probe.addConnection();
    }
  }

  private Handshake createHandshake() {
    return context.localHandshake.addressTo(
        peerId, lane, ++streamCount, context.findFormerAddress());
  }

  /** Runs on a resolver thread, because a name lookup may block for seconds. */
  private void resolveAndConnect(
      InetSocketAddress target, Consumer<InetSocketAddress> onSuccess, Runnable onFailure) {
    Runnable nextStep;
    try {
      InetSocketAddress resolvedAddress = Sockets.resolveAddress(target);
      nextStep = () -> onSuccess.accept(resolvedAddress);
    } catch (UnknownHostException e) {
      nextStep = onFailure;
    }
    if (!context.eventLoop.isShuttingDown()) {
      context.eventLoop.execute(nextStep);
    }
  }

  private void connect(InetSocketAddress resolvedAddress) {
    if (closed) {
      return;
    }
    resolving = false;
    group =
        new ConnectionGroup(
            context, createHandshake(), resolvedAddress, describeLink(address), this::handleClose);
    group.addConnection();
  }

  private void handleClose() {
    boolean established = group != null && group.getPeerBootId() != 0;
    group = null;
    if (established) {
      backoffNanos = MIN_BACKOFF_NANOS;
      knownAddress = address;
    }
    if (probe != null) {
      probe.close();
    }
    scheduleNextAttempt();
    if (lane == Lane.DATA && established) {
      // An election may wait for the result of the next attempt.
      nextAttemptNanos = context.getRunningNanos();
    } else if (lane == Lane.DATA && !triesKnownAddress) {
      context.listener.reportLinkEvent(
          context.membership.findReplica(peerId), LinkEvent.CONNECT_FAILED);
    }
  }

  /** It omits the lane, so that one warning stands for the three links to a peer. */
  private String describeLink(InetSocketAddress target) {
    return "the connection to " + peerId + " at " + Sockets.formatAddress(target);
  }

  private void failAttempt(String reason) {
    resolving = false;
    context.reportWarning(describeLink(address) + " failed: " + reason);
    scheduleNextAttempt();
  }

  /** A failure at the configured address is followed at once by an attempt at the known one. */
  private void scheduleNextAttempt() {
    triesKnownAddress = !address.equals(knownAddress);
    nextAttemptNanos = context.getRunningNanos() + (triesKnownAddress ? 0 : backoffNanos);
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
  }
}
