package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.sunlog.api.LimitRefusal;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Connection;
import io.sunlog.client.transport.Responses;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs every call of a client on one event loop: routing, retries and timeouts. Other threads hand
 * calls over through a queue, and whatever has queued when the loop wakes forms one batch.
 */
final class Dispatcher {
  /** Those that are due together go oldest first, whichever gateways they have left. */
  private record Retry(long dueNanos, Call call) implements Comparable<Retry> {
    @Override
    public int compareTo(Retry other) {
      return Long.signum(
          dueNanos == other.dueNanos
              ? call.startNanos - other.call.startNanos
              : dueNanos - other.dueNanos);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);
  private static final Response CLOSED =
      Responses.createUnknown("client_closed", "the client is closed");
  private static final Response ABANDONED =
      Responses.createUnknown("timeout", "the caller has left or passed its deadline");
  private static final Response BACKLOGGED =
      Responses.createUnknown(Responses.OVERLOADED, "the replica is not accepting more requests");

  /** A longer queue for one connection would only add to every request's latency. */
  private static final long MAX_SEND_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /**
   * A gRPC message above 4 MiB ends the stream that all calls share. The rest is reserved for the
   * fields of the session and the batch.
   */
  private static final int MAX_REQUEST_BYTES = (4 << 20) - 1024;

  private static final long TICK_MILLIS = 10;
  private static final int MAX_CALLS_PER_DRAIN = 2_048;

  /** A longer gap between ticks is a pause of this process, not silence of the replicas. */
  static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(50);

  /** A replica answers every request within 5 s, so an attempt that is this old is lost. */
  private static final long ATTEMPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(8_000);

  private static final long ATTEMPT_SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final BiFunction<Endpoint, Connection.Listener, Connection> connector;
  private final long timeoutNanos;
  private final int maxInFlightRequests;
  private final List<Gateway> gateways;
  private final Router router;
  private final ClusterTracker clusterTracker;
  private final SharedReads sharedReads;
  private final boolean readSharingEnabled;
  private final Queue<Call> submittedCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private volatile boolean closed;

  private final PlaceholderTable placeholders = new PlaceholderTable();
  private final CallList calls = new CallList();
  private final RetryBudget retryBudget = new RetryBudget();

  /** For the retries after a {@link LimitRefusal}, which must not use up those of other calls. */
  private final RetryBudget limitRetryBudget = new RetryBudget();

  private final OutageQueue outageQueue;
  private final Queue<Retry> retries = new PriorityQueue<>();
  private final Queue<Link> unflushedLinks = new ArrayDeque<>();
  private @Nullable Future<?> tickTask;
  private long recentTimeNanos;
  private long lastTickNanos;
  private long lastAttemptScanNanos;
  private int nextRoutingKey = ThreadLocalRandom.current().nextInt(1 << 20);

  Dispatcher(ClientOptions options, ConnectionFactory connectionFactory) {
    this(options, connectionFactory, connectionFactory::openConnection);
  }

  /** Every time comes from the ticker of the factory's event loop. */
  Dispatcher(
      ClientOptions options,
      ConnectionFactory connectionFactory,
      BiFunction<Endpoint, Connection.Listener, Connection> connector) {
    this.connector = connector;
    loop = connectionFactory.loop();
    recentTimeNanos = loop.ticker().nanoTime();
    lastTickNanos = recentTimeNanos;
    lastAttemptScanNanos = recentTimeNanos;
    timeoutNanos = options.getTimeout().toNanos();
    outageQueue = new OutageQueue(timeoutNanos);
    maxInFlightRequests = options.getMaxInFlightRequests();
    gateways =
        options.getEndpoints().stream()
            .map(endpoint -> new Gateway(this, connectionFactory, endpoint))
            .toList();
    router = new Router(gateways);
    clusterTracker = new ClusterTracker(gateways.size(), options.getClusterId());
    if (connectionFactory.credentials() != null) {
      clusterTracker.skipComparison();
    }
    sharedReads = new SharedReads(loop, this::sendCall);
    readSharingEnabled = options.isReadSharingEnabled();
  }

  void startTicks() {
    tickTask = loop.scheduleWithFixedDelay(this::runTick, 0, TICK_MILLIS, MILLISECONDS);
  }

  long readClock() {
    recentTimeNanos = loop.ticker().nanoTime();
    return recentTimeNanos;
  }

  /** Returns the last result of {@link #readClock}, which is at most a tick old. */
  long getRecentTimeNanos() {
    return recentTimeNanos;
  }

  Connection openConnection(Endpoint endpoint, Connection.Listener listener) {
    return connector.apply(endpoint, listener);
  }

  /** Returns the present time. Any thread may call it. */
  long getTimeNanos() {
    return loop.ticker().nanoTime();
  }

  PlaceholderTable getPlaceholders() {
    return placeholders;
  }

  Router getRouter() {
    return router;
  }

  ClusterTracker getClusterTracker() {
    return clusterTracker;
  }

  List<Gateway> getGateways() {
    return gateways;
  }

  int getInFlightCount() {
    return inFlightCount.get();
  }

  boolean isClosed() {
    return closed;
  }

  /** Hands {@code call} to the event loop, or refuses it at once. Any thread may call it. */
  void submitCall(Call call) {
    int sizeBytes = call.request.getSerializedSize();
    if (sizeBytes > MAX_REQUEST_BYTES) {
      String message = "the request has " + sizeBytes + " bytes; limit " + MAX_REQUEST_BYTES;
      notifyCaller(call, Responses.createInvalid("too_large", message));
      return;
    }
    call.admitted = true;
    if (inFlightCount.incrementAndGet() > maxInFlightRequests) {
      String message = "the client has maxInFlightRequests " + maxInFlightRequests + " in flight";
      notifyCaller(call, Responses.createUnknown(Responses.OVERLOADED, message));
      return;
    }
    submittedCalls.add(call);
    if (closed) {
      refuseSubmittedCalls();
    } else {
      scheduleDrain();
    }
  }

  private void scheduleDrain() {
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      try {
        loop.execute(this::drainQueues);
      } catch (RejectedExecutionException e) {
        closed = true;
        refuseSubmittedCalls();
      }
    }
  }

  private void drainQueues() {
    readClock();
    for (int count = 0; count < MAX_CALLS_PER_DRAIN && !closed; count++) {
      Call call = submittedCalls.poll();
      if (call == null) {
        break;
      }
      startCall(call);
    }
    sharedReads.sendDueCalls();
    for (Link link = unflushedLinks.poll(); link != null; link = unflushedLinks.poll()) {
      link.flushRequests();
    }
    drainScheduled.set(false);
    if (!closed && !submittedCalls.isEmpty()) {
      scheduleDrain();
    }
  }

  /** Flushes {@code link} after the event loop's present task. */
  void scheduleFlush(Link link) {
    unflushedLinks.add(link);
    scheduleDrain();
  }

  void startCall(Call call) {
    call.startNanos = recentTimeNanos;
    calls.addCall(call);
    if (call.usedTimeoutNanos > 0) {
      var unused =
          loop.schedule(
              () -> completeCall(call, createTimeoutResponse(call)),
              timeoutNanos - call.usedTimeoutNanos,
              NANOSECONDS);
    }
    if (call.sequencer != null) {
      call.sequencer.startCall(call);
    } else if (!readSharingEnabled || !sharedReads.offerCall(call, recentTimeNanos)) {
      sendCall(call);
    }
  }

  /** Starts the next attempt of {@code call}, or holds it during and after an outage. */
  void sendCall(Call call) {
    boolean waits =
        outageQueue.holdsLaterCalls(recentTimeNanos)
            && call.pinnedGateway == null
            && call.needsCredit()
            && !call.isStaleRead();
    if (waits || !trySendCall(call, /* queued= */ false)) {
      outageQueue.addCall(call);
    }
  }

  /** Returns false if no gateway is reachable, or if none has room for a call that may wait. */
  private boolean trySendCall(Call call, boolean queued) {
    if (call.isAbandoned()) {
      completeCall(call, ABANDONED);
      return true;
    }
    int routingKey = call.sequencer == null ? nextRoutingKey++ : call.sequencer.routingKey;
    Gateway gateway =
        call.pinnedGateway == null ? router.selectGateway(call, routingKey) : call.pinnedGateway;
    if (gateway == null) {
      outageQueue.recordOutage(recentTimeNanos);
      return false;
    }
    // The windows of a replica that is not ready are full of attempts that wait for a leader.
    boolean refused =
        call.pinnedGateway == null
            && call.needsCredit()
            && (gateway.health.isReady() || !call.isStaleRead())
            && !admitAttempt(gateway, routingKey, queued);
    if (refused) {
      for (Gateway neighbor : router.getNearest()) {
        if (!neighbor.equals(gateway) && admitAttempt(neighbor, routingKey, queued)) {
          gateway = neighbor;
          refused = false;
          break;
        }
      }
    }
    if (refused && queued) {
      return false;
    }
    if (refused && outageQueue.followsRegionLoss(recentTimeNanos)) {
      router.getNearest().forEach(near -> near.recoveryWindow.raiseSize(near.attemptCount));
      return false;
    }
    if (call.attemptCount++ == 0) {
      retryBudget.recordCall();
      limitRetryBudget.recordCall();
    }
    call.attemptStartNanos = recentTimeNanos;
    call.lastProgressNanos = recentTimeNanos;
    call.lastGateway = gateway;
    if (refused) {
      finishAttempt(call, BACKLOGGED);
    } else {
      selectLink(gateway, routingKey).sendAttempt(call);
    }
    return true;
  }

  private boolean admitAttempt(Gateway gateway, int routingKey, boolean queued) {
    return (!queued || gateway.recoveryWindow.admitsAttempt(gateway.attemptCount))
        && gateway.admitAttempt()
        && selectLink(gateway, routingKey).getSendDelayNanos(recentTimeNanos)
            <= MAX_SEND_DELAY_NANOS;
  }

  private Link selectLink(Gateway gateway, int routingKey) {
    return gateway.getLink(routingKey / router.getSpreadCount());
  }

  /** Ends {@code call}, whose attempt was dropped unsent, after the event loop's present task. */
  void abandonCall(Call call) {
    loop.execute(() -> completeCall(call, ABANDONED));
  }

  /** Ends the present attempt of {@code call} with {@code response}. */
  void finishAttempt(Call call, Response response) {
    if (call.pinnedGateway != null
        || !RetryPolicy.isRetryable(response)
        || !admitRetry(call, response)) {
      completeCall(call, response);
      return;
    }
    if (call.link != null) {
      call.link.removeAttempt(call);
    }
    call.uncertain = call.hasEffect();
    call.lastResponse = response;
    if (router.isRegionLost(Objects.requireNonNull(call.lastGateway))) {
      outageQueue.recordRegionLoss(recentTimeNanos);
    }
    long backoffNanos = RetryPolicy.drawBackoffNanos(call.attemptCount, response);
    retries.add(new Retry(recentTimeNanos + backoffNanos, call));
  }

  private boolean admitRetry(Call call, Response response) {
    GatewayHealth health = Objects.requireNonNull(call.lastGateway).health;
    // The connection to a failed replica fills too, and this client then refuses the attempts.
    if (!RetryPolicy.isOverloaded(response) || health.isSuspect()) {
      return true;
    }
    if (LimitRefusal.isLimitRefusal(response)) {
      return limitRetryBudget.takeRetries(1);
    }
    health.recordOverload();
    return retryBudget.takeRetries(1);
  }

  /** Reports the final {@code response} of {@code call}, unless it already has one. */
  void completeCall(Call call, Response response) {
    if (call.completed) {
      return;
    }
    call.completed = true;
    calls.removeCall(call);
    if (call.link != null) {
      call.link.removeAttempt(call);
    }
    Response finalResponse = RetryPolicy.getFinalResponse(call, response);
    if (call.sequencer != null) {
      call.sequencer.recordCompletion(call, finalResponse);
    }
    sharedReads.recordResponse(call, response);
    notifyCaller(call, finalResponse);
    for (Call sharing : call.sharingCalls) {
      if (sharing.keepsEncodings) {
        sharing.encodedRequest = call.encodedRequest;
        sharing.encodedResponse = call.encodedResponse;
      }
      completeCall(sharing, response);
    }
  }

  private void notifyCaller(Call call, Response response) {
    if (call.admitted) {
      inFlightCount.decrementAndGet();
    }
    try {
      if (call.encodedRequest != null && call.encodedResponse != null) {
        ((EncodedResponseCallback) call.callback)
            .onEncodedResponse(call.request, response, call.encodedRequest, call.encodedResponse);
      } else {
        call.callback.onResponse(call.request, response);
      }
    } catch (RuntimeException | Error e) {
      LOGGER.error("The callback of a {} request failed", call.request.getOperationCase(), e);
    }
  }

  /** Gives each gateway whose endpoint is not in {@code endpoints} one of the new ones. */
  void replaceEndpoints(List<Endpoint> endpoints) {
    Queue<Endpoint> added = new ArrayDeque<>(endpoints);
    gateways.forEach(gateway -> added.remove(gateway.endpoint));
    for (Gateway gateway : gateways) {
      if (!closed && !endpoints.contains(gateway.endpoint)) {
        clusterTracker.removeEndpoint(gateway.endpoint);
        gateway.replaceEndpoint(added.remove());
      }
    }
  }

  /** Ranks the gateways again, and sends the calls that had none. */
  void updateRoutes() {
    if (!clusterTracker.advanceComparison(gateways, recentTimeNanos)) {
      return;
    }
    router.updateRanking();
    Response refusal = router.getRefusal();
    if (refusal != null) {
      outageQueue.removeCalls().forEach(call -> completeCall(call, refusal));
    }
    releaseQueuedCalls();
  }

  private void releaseQueuedCalls() {
    outageQueue.releaseCalls(call -> trySendCall(call, /* queued= */ true));
  }

  private void runTick() {
    long nowNanos = readClock();
    long elapsedNanos = Math.min(nowNanos - lastTickNanos, MAX_TICK_NANOS);
    lastTickNanos = nowNanos;
    try {
      expireCalls(nowNanos);
      for (Gateway gateway : gateways) {
        gateway.checkLiveness(nowNanos, elapsedNanos);
      }
      if (router.detectStalls(nowNanos) || clusterTracker.isComparing()) {
        updateRoutes();
      }
      router.confirmSuspects(nowNanos);
      retryBudget.recordElapsedTime(elapsedNanos);
      limitRetryBudget.recordElapsedTime(elapsedNanos);
      for (Gateway gateway : gateways) {
        if (router.shouldAbandon(gateway, nowNanos) || admitMove(gateway)) {
          gateway.abandonAttempts();
        }
      }
      if (nowNanos - lastAttemptScanNanos >= ATTEMPT_SCAN_INTERVAL_NANOS) {
        lastAttemptScanNanos = nowNanos;
        expireAttempts(nowNanos);
      }
      while (!retries.isEmpty() && nowNanos - retries.element().dueNanos() >= 0) {
        Call call = retries.remove().call();
        if (!call.completed) {
          sendCall(call);
        }
      }
      releaseQueuedCalls();
    } catch (RuntimeException e) {
      // An exception would cancel the periodic task, and with it every timeout.
      LOGGER.error("The client's periodic task failed", e);
    }
  }

  /** Returns true once in a stall of {@code gateway}, when the budget covers its attempts. */
  private boolean admitMove(Gateway gateway) {
    boolean admitted =
        gateway.stalled
            && !gateway.attemptsMoved
            && gateway.health.justifiesCopies(gateway.attemptCount)
            && retryBudget.takeRetries(gateway.attemptCount);
    gateway.attemptsMoved = gateway.stalled && (gateway.attemptsMoved || admitted);
    return admitted;
  }

  private void expireCalls(long nowNanos) {
    for (Call call = calls.getFirst();
        call != null && nowNanos - call.startNanos >= timeoutNanos;
        call = calls.getFirst()) {
      if (call.link != null && call.lastGateway != null && call.needsCredit()) {
        call.lastGateway.timeoutWindow.recordTimeout();
      }
      completeCall(call, createTimeoutResponse(call));
    }
  }

  private Response createTimeoutResponse(Call call) {
    String message = "no result within " + timeoutNanos / 1_000_000 + " ms";
    if (call.lastResponse != null) {
      message += "; the last attempt was " + new SunlogException(call.lastResponse).getMessage();
    } else if (call.pinnedGateway == null && router.getViews().isEmpty()) {
      Gateway gateway = gateways.get(0);
      String failure = gateway.getLastFailure();
      message += "; no replica is reachable";
      message += failure == null ? "" : "; " + gateway.endpoint + ": " + failure;
    }
    return Responses.createUnknown("timeout", message + describeReadiness());
  }

  private String describeReadiness() {
    List<ReplicaView> views = router.getViews();
    if (views.isEmpty() || views.stream().anyMatch(view -> view.status().getReady())) {
      return "";
    }
    ReplicaView nearest = views.get(0);
    return "; no replica is ready (%s: %s)"
        .formatted(nearest.endpoint(), nearest.status().getNotReadyReason());
  }

  /** Retries lost attempts, such as those on a silent connection that carries no probes. */
  private void expireAttempts(long nowNanos) {
    gateways.forEach(gateway -> gateway.closeLinksSilentSince(nowNanos - ATTEMPT_TIMEOUT_NANOS));
    List<Call> lostCalls = new ArrayList<>();
    for (Call call = calls.getFirst();
        call != null && nowNanos - call.startNanos >= ATTEMPT_TIMEOUT_NANOS;
        call = call.next) {
      if (call.link != null
          && nowNanos - call.lastProgressNanos >= ATTEMPT_TIMEOUT_NANOS
          && nowNanos - call.attemptStartNanos >= GatewayHealth.computeUploadTimeoutNanos(call)
          && !call.link.isReceivingSince(nowNanos - ATTEMPT_TIMEOUT_NANOS)) {
        lostCalls.add(call);
      }
    }
    for (Call call : lostCalls) {
      Link link = call.link;
      if (link != null && link.hasAnsweredAfter(call)) {
        call.lostAttemptCount++;
        finishAttempt(call, Responses.createUnknown("timeout", "the replica did not respond"));
      } else if (link != null) {
        link.failSilentLink("the connection is silent");
      }
    }
  }

  /** Ends every call as unknown and closes the connections. Runs on the event loop. */
  void close() {
    closed = true;
    if (tickTask != null) {
      tickTask.cancel(false);
    }
    gateways.forEach(Gateway::close);
    endCalls();
  }

  /** Ends every call as unknown. Runs on the event loop, or after that has terminated. */
  void endCalls() {
    closed = true;
    for (Call call = calls.getFirst(); call != null; call = calls.getFirst()) {
      completeCall(call, CLOSED);
    }
    refuseSubmittedCalls();
  }

  private void refuseSubmittedCalls() {
    for (Call call = submittedCalls.poll(); call != null; call = submittedCalls.poll()) {
      notifyCaller(call, CLOSED);
    }
  }

  long getTimeoutNanos() {
    return timeoutNanos;
  }
}
