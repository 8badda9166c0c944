package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sunlog.api.LimitRefusal;
import io.sunlog.api.v1.GetStatusRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Connection;
import io.sunlog.client.transport.Responses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica as the client sees it: its links and its health. Owned by the event loop. */
final class Gateway {
  static final Request GET_STATUS =
      Request.newBuilder().setGetStatus(GetStatusRequest.newBuilder().setCached(true)).build();

  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
  private static final int PROBE_LINK_INDEX = 0;

  /**
   * More idle links share the probes of this many, which would otherwise outnumber the requests.
   */
  private static final int MAX_IDLE_PROBED_LINKS = 16;

  /** A scan of thousands of links at every tick would take a tenth of the event loop's time. */
  private static final long SCAN_INTERVAL_NANOS_PER_LINK = 100_000;

  private static final long MAX_SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Above the interval of a busy link's probes, so that a fast upload opens no connection. */
  private static final long UPLOAD_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(120);

  /** Any thread may read it. */
  volatile Endpoint endpoint;

  final GatewayHealth health = new GatewayHealth();
  private final RefusalWindow refusalWindow = new RefusalWindow();
  private final BacklogWindow backlogWindow = new BacklogWindow();
  final TimeoutWindow timeoutWindow = new TimeoutWindow();
  final RecoveryWindow recoveryWindow = new RecoveryWindow();

  /** Null if the client returns no clock tokens. */
  final @Nullable ClockTokens clockTokens;

  /** The {@link System#nanoTime} of the last bytes of an incomplete log page. For any thread. */
  volatile long partialResponseNanos = System.nanoTime();

  /** The number of attempts on all links. */
  int attemptCount;

  /** When an attempt was last answered, or {@link #attemptCount} last rose from 0. */
  long waitStartNanos;

  /** Whether the router passes this replica over until it responds again. */
  boolean stalled;

  /** Whether the attempts have moved during the present stall. */
  boolean attemptsMoved;

  /** The part of its equal share that the router gives this replica, from 0 to 1. */
  double weight;

  /** Whether its response times lower that weight. */
  boolean slow;

  private final Dispatcher dispatcher;
  private final ConnectionFactory connectionFactory;
  private final @Nullable Link[] links;
  private final LinkReplacer linkReplacer;
  private final List<Link> deferredLinks = new ArrayList<>();

  /** The silent links that have left {@link #links}. Each has at least one call in flight. */
  private final List<Link> drainingLinks = new ArrayList<>();

  private volatile @Nullable String lastFailure;
  private @Nullable Response refusal;
  private @Nullable UploadProbe uploadProbe;
  private boolean answeredProbe;
  private long unscannedNanos;

  Gateway(Dispatcher dispatcher, ConnectionFactory connectionFactory, Endpoint endpoint) {
    this.dispatcher = dispatcher;
    this.connectionFactory = connectionFactory;
    this.endpoint = endpoint;
    this.links = new Link[connectionFactory.getLinkCount(endpoint)];
    linkReplacer = new LinkReplacer(dispatcher, this);
    clockTokens = connectionFactory.clockTokensEnabled() ? new ClockTokens() : null;
  }

  /** Returns why the replica is unreachable; null if it is not, or not known to be. */
  @Nullable String getLastFailure() {
    return lastFailure;
  }

  /** Returns the refusal of credentials that makes the replica unreachable, or null. */
  @Nullable Response getRefusal() {
    return refusal;
  }

  /** Adds the likely mistakes to {@code failure}, if a listener never answered as a replica. */
  String explainFailure(String failure) {
    if (answeredProbe || failure.contains("Connection refused")) {
      return failure;
    }
    String protocol = connectionFactory.transport() == Transport.HTTP ? "HTTP" : "gRPC";
    // A secured replica closes or resets a connection without TLS, and cannot say why.
    return failure
        + "; the endpoint must be a replica's "
        + protocol
        + " port"
        + (connectionFactory.credentials() == null
            ? ", and a secured cluster requires TLS and a token"
            : "");
  }

  boolean hasBacklog() {
    return backlogWindow.hasBacklog() || refusalWindow.isLimited() || timeoutWindow.isLimited();
  }

  /** A replica reads one large batch in far less time than its requests in small ones. */
  void flushAtNextTick(Link link) {
    deferredLinks.add(link);
  }

  boolean admitAttempt() {
    return refusalWindow.admitsAttempt(attemptCount)
        && backlogWindow.admitAttempt(attemptCount)
        && timeoutWindow.admitAttempt(attemptCount);
  }

  /** Records the replica's response to the pending attempt of {@code call}. */
  void recordAttemptResponse(Call call, Response response) {
    waitStartNanos = dispatcher.getRecentTimeNanos();
    backlogWindow.recordResponse();
    if (response.getOutcomeValue() != Outcome.OUTCOME_UNKNOWN_VALUE) {
      refusalWindow.recordAnswer();
      timeoutWindow.recordAnswer();
      recoveryWindow.recordAnswer(waitStartNanos - call.attemptStartNanos, attemptCount);
    } else if (RetryPolicy.isOverloaded(response)
        && !LimitRefusal.isLimitRefusal(response)
        && call.needsCredit()
        && !health.hasLostLeader()) {
      refusalWindow.recordRefusal(attemptCount);
    }
  }

  Link getLink(int routingKey) {
    int index = Math.floorMod(routingKey, links.length);
    Link link = links[index];
    if (link == null || link.isClosed()) {
      link = new Link(dispatcher, this);
      links[index] = link;
    }
    return link;
  }

  Connection openConnection(Link link) {
    return dispatcher.openConnection(endpoint, link);
  }

  /** Advances the failure detector by {@code elapsedNanos} and sends a probe if one is due. */
  void checkLiveness(long nowNanos, long elapsedNanos) {
    if (health.recordElapsedTime(elapsedNanos)) {
      recordUnreachable("no response to a liveness probe");
    }
    refusalWindow.recordElapsedTime(elapsedNanos);
    backlogWindow.recordElapsedTime(elapsedNanos);
    if (dispatcher.getTimeoutNanos() < Link.REPLICA_TIMEOUT_NANOS) {
      timeoutWindow.recordElapsedTime(elapsedNanos, dispatcher.getTimeoutNanos());
    }
    deferredLinks.forEach(Link::scheduleFlush);
    deferredLinks.clear();
    if (health.needsReconnect()) {
      forEachLink(link -> link.failSilentLink("no response to a liveness probe"));
    }
    if (health.isProbeExpired() && getLink(PROBE_LINK_INDEX).hasAnsweredAfterProbe()) {
      // Only the probe's HTTP socket is silent.
      sendProbe(nowNanos);
    }
    sendProbeIfDue(nowNanos);
    unscannedNanos += elapsedNanos;
    if (unscannedNanos
        >= Math.min(links.length * SCAN_INTERVAL_NANOS_PER_LINK, MAX_SCAN_INTERVAL_NANOS)) {
      checkOtherLinks(unscannedNanos);
      checkUploads(nowNanos);
      linkReplacer.checkLinks(links, nowNanos);
      unscannedNanos = 0;
    }
  }

  /** Retries the attempts at the present address, and connects to {@code replacement}. */
  void replaceEndpoint(Endpoint replacement) {
    forEachLink(link -> link.onFailure("the replica has moved to " + replacement));
    linkReplacer.close();
    closeUploadProbe();
    endpoint = replacement;
    dispatcher.updateRoutes();
  }

  /** Moves the attempts of the link at {@code index} to {@code replacement}. */
  void replaceLink(int index, Link replacement) {
    Link replaced = getLink(index);
    replaced.onFailure("the connection's replica is not ready");
    replacement.candidate = false;
    links[index] = replacement;
    if (index == PROBE_LINK_INDEX) {
      sendProbe(dispatcher.getRecentTimeNanos());
    }
  }

  /** An abandoned upload would continue, and share a slow uplink with the next attempt. */
  private void checkUploads(long nowNanos) {
    if (uploadProbe != null && uploadProbe.isExpired(nowNanos)) {
      closeUploadProbe();
    }
    forEachLink(link -> checkLinkUploads(link, nowNanos));
    drainingLinks.forEach(link -> link.failSilentLink("the connection is silent"));
    drainingLinks.removeIf(Link::isClosed);
  }

  private void checkLinkUploads(Link link, long nowNanos) {
    link.hedgeUploads(
        nowNanos,
        uploadProbe == null ? Double.POSITIVE_INFINITY : uploadProbe.getNanosPerByte(nowNanos));
    if (link.hasSilentUpload(nowNanos - UPLOAD_PROBE_DELAY_NANOS)) {
      if (uploadProbe == null) {
        uploadProbe = new UploadProbe(dispatcher, endpoint, this::extendUploads);
      }
      uploadProbe.sendProbeIfDue(
          nowNanos, link.hasSilentUpload(nowNanos - UploadProbe.MEASUREMENT_DELAY_NANOS));
    }
  }

  /** Records the failure of {@code link}, and keeps it open until its uploads end. */
  void drainLink(Link link, String cause) {
    recordLinkFailure(link, cause);
    links[Arrays.asList(links).indexOf(link)] = null;
    drainingLinks.add(link);
  }

  private void extendUploads() {
    long deadlineNanos = dispatcher.getRecentTimeNanos() + GatewayHealth.MAX_LIVENESS_TIMEOUT_NANOS;
    forEachLink(link -> link.extendUploads(deadlineNanos));
  }

  private void closeUploadProbe() {
    if (uploadProbe != null) {
      uploadProbe.close();
      uploadProbe = null;
    }
  }

  /**
   * Finds silent links beside the probed one. A call at any replica starts this, so that its retry
   * does not meet another silent link. A saturated replica serves its connections in turns.
   */
  private void checkOtherLinks(long elapsedNanos) {
    if (dispatcher.getInFlightCount() == 0
        || !health.isReady()
        || health.isSilent()
        || health.wasRecentlyOverloaded()
        || hasBacklog()) {
      return;
    }
    long idleNanos =
        elapsedNanos * MAX_IDLE_PROBED_LINKS / Math.max(links.length, MAX_IDLE_PROBED_LINKS);
    for (int index = PROBE_LINK_INDEX + 1; index < links.length; index++) {
      Link link = links[index];
      if (link != null) {
        link.checkSilence(elapsedNanos, idleNanos);
      }
    }
  }

  private void sendProbeIfDue(long nowNanos) {
    if (health.isProbeDue(
        nowNanos, attemptCount > 0 || (slow && dispatcher.getInFlightCount() > 0))) {
      sendProbe(nowNanos);
    }
  }

  /** Probes {@code witness}, and records this replica as unreachable if that sees a failover. */
  void consultWitness(Gateway witness, long nowNanos) {
    if (witness.health.isProbeDue(nowNanos, /* busy= */ true)) {
      witness.sendProbe(nowNanos);
    }
    if (witness.health.reportsFailoverAfter(health)) {
      health.recordTimeout();
      recordUnreachable("no response to a liveness probe during an election");
    }
  }

  /** Sends a probe if a response has been awaited for too long since {@code startNanos}. */
  void sendProbeIfSilent(long nowNanos, long startNanos) {
    if (health.isSilenceProbeDue(nowNanos, startNanos)) {
      sendProbe(nowNanos);
    }
  }

  private void sendProbe(long nowNanos) {
    health.recordProbeStart(nowNanos);
    backlogWindow.recordProbeStart(attemptCount, health.getRoundTripNanos());
    getLink(PROBE_LINK_INDEX).sendProbe();
  }

  void recordProbeResponse(Response response) {
    if (response.getOutcome() == Outcome.OUTCOME_INVALID) {
      recordRefusal(response);
      return;
    }
    if (!response.hasStatus()) {
      health.recordFailure();
      recordUnreachable("status is " + new SunlogException(response).getMessage());
      return;
    }
    answeredProbe = true;
    if (!checkCluster(response.getStatus())) {
      return;
    }
    long nowNanos = dispatcher.readClock();
    health.recordProbeResponse(nowNanos, response.getStatus());
    backlogWindow.recordProbeResponse(
        health.getRoundTripNanos(),
        nowNanos - health.getProbeStartNanos() - health.getRoundTripNanos());
    lastFailure = null;
    refusal = null;
    dispatcher.updateRoutes();
    sendProbeIfDue(nowNanos);
  }

  /**
   * Returns false, and records the replica as unreachable, unless it is of the client's cluster.
   */
  private boolean checkCluster(ReplicaStatus status) {
    ClusterTracker tracker = dispatcher.getClusterTracker();
    if (tracker.recordStatus(endpoint, status)) {
      // A stream names its cluster only at its start.
      for (Gateway gateway : dispatcher.getGateways()) {
        gateway.forEachLink(link -> link.onFailure("the endpoints' cluster has changed"));
      }
      return false;
    }
    String mismatch = tracker.findMismatch(endpoint);
    if (mismatch != null) {
      if (!mismatch.equals(lastFailure)) {
        LOGGER.warn("Ignoring the endpoint {}: {}", endpoint, mismatch);
      }
      health.recordFailure();
      recordUnreachable(mismatch);
    }
    return mismatch == null;
  }

  @SuppressWarnings("ReferenceEquality")
  void recordLinkFailure(Link link, String cause) {
    if (link == links[PROBE_LINK_INDEX]) {
      health.recordFailure();
      recordUnreachable(cause);
    }
  }

  void recordRefusal(Response response) {
    health.recordFailure();
    recordUnreachable(response.getMessage(), response);
  }

  private void recordUnreachable(String cause) {
    recordUnreachable(cause, null);
  }

  private void recordUnreachable(String cause, @Nullable Response newRefusal) {
    refusal = newRefusal;
    recoveryWindow.resetSize();
    LOGGER.debug("Replica {} is unreachable: {}", endpoint, cause);
    lastFailure = cause;
    dispatcher.updateRoutes();
  }

  /** Ends the attempts at this replica, so that they are retried at another. */
  void abandonAttempts() {
    Response response =
        health.isReachable() && !stalled
            ? Responses.createUnknown(Responses.NO_LEADER, endpoint + " is not ready")
            : Responses.createUnreachable(
                endpoint + ": " + (stalled ? "no response" : lastFailure));
    forEachLink(link -> link.abandonAttempts(response));
  }

  /** Closes the links on which nothing has arrived since a request up to {@code limitNanos}. */
  void closeLinksSilentSince(long limitNanos) {
    for (Link link : links) {
      if (link != null && link.isSilentSince(limitNanos)) {
        link.failSilentLink("the connection is silent");
      }
    }
  }

  void close() {
    forEachLink(Link::close);
    linkReplacer.close();
    closeUploadProbe();
  }

  private void forEachLink(Consumer<Link> action) {
    drainingLinks.forEach(action);
    for (Link link : links) {
      if (link != null) {
        action.accept(link);
      }
    }
  }
}
