package io.sunlog.core.gateway;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.consensus.leader.ProposalQueue;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.GrantTable;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.read.ReadCoordinator;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.transfer.Downloader;
import io.sunlog.core.transfer.UploadBuffers;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds each batch until all its requests have an outcome, and sends it along whichever route
 * works.
 *
 * <p>An unanswered batch is sent again when its {@link ResendTimer} expires. The leader appends a
 * batch number once, and a proxy admits a batch once, so a needless copy on the same route costs
 * only its bytes.
 */
public final class Gateway {
  static final long SCAN_INTERVAL_NANOS = 100 * Timeouts.MILLISECOND;
  private static final long DISPATCHER_CHECK_INTERVAL_NANOS = 2000 * Timeouts.MILLISECOND;

  /** The resend timeout's allowance for queueing, beyond two round trips to the farthest peer. */
  private static final long RESEND_ALLOWANCE_NANOS = 300 * Timeouts.MILLISECOND;

  /** Its allowance for the transmission of a large batch, as at 8 Mbit/s. */
  private static final long RESEND_ALLOWANCE_NANOS_PER_BYTE = 1000;

  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;
  private final Router router;
  private final ReadCoordinator reads;
  private final GatewayIntake intake;
  private final CommandProposer proposer;
  private final LargeResults largeResults;
  private final OverloadDetector overload;
  private final BlockedGrants blockedGrants;
  private final BacklogWindow backlog;
  private final ReplicaContext.Stopwatch sinceScan;
  private final ReplicaContext.Stopwatch sinceDispatcherCheck;
  private final Mailbox<PendingBatch.Delivery> deliveries;

  /** In the order of arrival, so the overdue batches come first. */
  private final SequencedMap<Long, PendingBatch> batchesById = new LinkedHashMap<>();

  private final Set<ProxyOrigin> proxyOrigins = new HashSet<>();

  /** Two for each executor: for its command batches, and for its query batches. */
  private final ResendTimer[] resendTimers;

  private long lastBatchId;
  private long publishedGrantChangeCount;
  private Router.Route route;

  public Gateway(
      ReplicaContext context,
      LocalState local,
      Recovery recovery,
      Applier applier,
      Router router,
      ProposalQueue proposals,
      ReadCoordinator reads,
      GatewayIntake intake,
      Downloader downloader,
      UploadBuffers buffers) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
    this.router = router;
    this.reads = reads;
    this.intake = intake;
    deliveries = new Mailbox<>(intake.maxResultBytes);
    proposer = new CommandProposer(context, intake, local.terms(), proposals, reads);
    largeResults = new LargeResults(context, downloader, buffers);
    overload = new OverloadDetector(context, local, intake);
    blockedGrants = new BlockedGrants(context, local, applier);
    backlog = new BacklogWindow(context);
    sinceScan = context.startStopwatch();
    sinceDispatcherCheck = context.startStopwatch();
    resendTimers = new ResendTimer[2 * context.getReplicaCount()];
    Arrays.setAll(resendTimers, _ -> new ResendTimer(context.getNowNanos()));
    route = router.getRoute();
  }

  public GatewayIntake getIntake() {
    return intake;
  }

  public int getPendingCount() {
    return intake.gate.getPendingCount() + intake.gate.getBlockedCount();
  }

  /** Takes a batch that the gate has charged. */
  public void submitBatch(PendingBatch batch) {
    batch.id = ++lastBatchId;
    batch.arrivalNanos = context.getNowNanos();
    batch.deliveries = deliveries;
    batchesById.put(batch.id, batch);
    detectBlockedBatch(batch);
    if (!(batch instanceof PendingQueryBatch queries
        && queries.stale
        && reads.tryExecuteStale(queries.queries))) {
      sendBatch(batch, chooseExecutor(batch));
    }
  }

  public void handleMessage(int sender, long senderBootId, Message.ProxyBatchMessage message) {
    ProxyOrigin origin = new ProxyOrigin(sender, senderBootId, message.batchId());
    switch (message) {
      case Message.ProxyResults reply -> {
        PendingBatch batch = batchesById.get(reply.batchId());
        if (batch != null && reply.requesterBootId() == context.getBootId()) {
          if (!batch.isBlocked()) {
            recordProxyFailure(sender, batch, reply);
          }
          batch.getResults().deliverResults(ProxyReplies.readResults(reply));
        }
      }
      case Message.ProxyBatchMessage _
          when proxyOrigins.contains(origin) || largeResults.tryRepeatOffers(origin) -> {}
      // The peer's own entry may already be applied here, so this replica needs another.
      case Message.ProxyCommands proxied ->
          admitProxiedBatch(
              origin,
              new PendingCommandBatch(
                  proxied.commands().withOrigin(intake.createOrigin()),
                  proxied.maxIssueIndex(),
                  ResultSink.NONE),
              proxied.ageNanos());
      case Message.ProxyQueries proxied ->
          admitProxiedBatch(origin, PendingQueryBatch.createFromMessage(proxied), 0);
    }
  }

  /**
   * Returns the receiver of the outcomes of the committed {@code commands}, or null if none waits.
   */
  public @Nullable PendingResults findResults(CommandBatch commands) {
    return proposer.findResults(commands);
  }

  /** Proposes the local command batches under new numbers, as a snapshot may hide their entries. */
  public void handleSnapshotInstall() {
    router.recordSnapshotInstall();
    for (PendingBatch batch : batchesById.values()) {
      if (batch instanceof PendingCommandBatch commands && batch.startedLocally) {
        proposer.renumberBatch(commands);
        if (batch.attemptExecutor == context.getSelf()) {
          sendBatch(batch, chooseExecutor(batch));
        }
      }
    }
  }

  public void advanceTime() {
    router.advanceTime();
    intake.coldWrites.publishPager(router.getLocalPager());
    GrantTable grants = local.log().getGrants();
    if (grants.getChangeCount() != publishedGrantChangeCount) {
      publishedGrantChangeCount = grants.getChangeCount();
      intake.publishGrants(grants.getGrants(local.terms().getTerm()));
    }
    if (sinceDispatcherCheck.restartIfElapsed(DISPATCHER_CHECK_INTERVAL_NANOS)) {
      intake.checkDispatchers();
    }
    if (sinceScan.restartIfElapsed(SCAN_INTERVAL_NANOS)) {
      long roundTripNanos = local.peers().getLongestRoundTripNanos(context.getPeerSet());
      intake.minTokenAgeNanos = roundTripNanos + 3 * Timeouts.HEARTBEAT_INTERVAL_NANOS;
      if (blockedGrants.scanGrants(router.isLeaderReachable())) {
        intake.blockedScopes = blockedGrants.getScopes();
        batchesById.values().forEach(this::detectBlockedBatch);
      }
      handleOverdueBatches(
          Math.min(2 * roundTripNanos + RESEND_ALLOWANCE_NANOS, Timeouts.RESEND_INTERVAL_NANOS));
      collectResults();
      overload.sampleLoad(findOldestAgeNanos(), router.isLeaderReachable());
    }
    backlog.releaseBatches(
        batchesById.sequencedValues(),
        route.term(),
        batch -> startAttempt(batch, chooseExecutor(batch)));
    overload.publishLimit(router.isLeaderReachable());
  }

  /** Sends the batches that a new route, or a higher commit index, lets proceed. */
  public void flush() {
    Router.Route newRoute = router.getRoute();
    if (!newRoute.equals(route)) {
      route = newRoute;
      backlog.recordRouteChange(findOldestAgeNanos());
      for (PendingBatch batch : batchesById.values()) {
        int executor = chooseExecutor(batch);
        if (isAttemptObsolete(batch, executor)) {
          sendBatch(batch, executor);
        }
      }
    }
    proposer.observeCommitIndex();
    largeResults.flush();
  }

  /** Accounts for the results that any thread has delivered, and frees the completed batches. */
  public void collectResults() {
    for (PendingBatch.Delivery delivery : deliveries.takeItems()) {
      PendingBatch batch = delivery.batch();
      recordResults(batch, delivery.results());
      if (batch.proxyOrigin != null) {
        ProxyReplies.sendResults(context, largeResults, batch.proxyOrigin, delivery.results());
      }
      batch.outcomeCount += delivery.results().getCount();
      checkInvariant(
          batch.outcomeCount <= batch.getRequestCount(),
          "a batch of %d requests has %d outcomes",
          batch.getRequestCount(),
          batch.outcomeCount);
      if (batch.outcomeCount == batch.getRequestCount()) {
        removeBatch(batch);
      }
    }
  }

  /** Gives {@code outcome} to every unanswered request, as the replica has stopped. */
  public void abortBatches(Outcome outcome) {
    batchesById.values().forEach(batch -> batch.getResults().completeRemaining(outcome));
  }

  public void handleProxyOffer(int sender, Message.ProxyOffer offer) {
    router.recordOffer(sender, offer);
  }

  public void handleOffer(int proxy, TransferObject.ProxyResult result) {
    PendingBatch batch = batchesById.get(result.batchId());
    if (batch != null && result.requesterBootId() == context.getBootId()) {
      largeResults.handleOffer(proxy, result, batch.getResults());
    }
  }

  private void detectBlockedBatch(PendingBatch batch) {
    if (batch instanceof PendingCommandBatch writes
        && !batch.isBlocked()
        && blockedGrants.blocksBatch(writes.commands)) {
      intake.gate.blockBatch(batch);
    }
  }

  /** Returns the age of the oldest batch that is not blocked, or 0. */
  private long findOldestAgeNanos() {
    for (PendingBatch batch : batchesById.values()) {
      if (!batch.isBlocked()) {
        return context.getNowNanos() - batch.arrivalNanos;
      }
    }
    return 0;
  }

  private void recordProxyFailure(int proxy, PendingBatch batch, Message.ProxyResults reply) {
    if (ProxyReplies.reportsTimeout(reply)) {
      router.recordTimeout(proxy);
    } else if (ProxyReplies.reportsOverload(reply) && !hasEarlierBatchAt(proxy, batch)) {
      router.recordRefusal(proxy, batch instanceof PendingCommandBatch);
    }
  }

  /**
   * Returns whether a batch before {@code refused} is pending at {@code proxy}. It may be waiting
   * for an overloaded leader, so its answer or timeout decides whether the proxy has failed. The
   * answer to a read does not decide that for a write.
   */
  private boolean hasEarlierBatchAt(int proxy, PendingBatch refused) {
    return batchesById.values().stream()
        .takeWhile(batch -> batch.id < refused.id)
        .filter(
            batch -> batch instanceof PendingCommandBatch || refused instanceof PendingQueryBatch)
        .anyMatch(
            batch ->
                batch.attemptCount > 0
                    && batch.attemptExecutor == proxy
                    && !batch.isBlocked()
                    && !batch.getResults().isCompleted());
  }

  private void admitProxiedBatch(ProxyOrigin origin, PendingBatch batch, long inheritedAgeNanos) {
    Outcome refusal = findRefusal(batch);
    if (refusal == null) {
      intake.gate.chargeBatch(batch);
      batch.proxyOrigin = origin;
      batch.inheritedAgeNanos = inheritedAgeNanos;
      proxyOrigins.add(origin);
      submitBatch(batch);
    } else {
      ProxyReplies.sendResults(
          context, largeResults, origin, batch.getResults().completeRemaining(refusal));
    }
  }

  /** Returns the outcome of the {@code proxied} batch if it has no credit, and otherwise null. */
  private @Nullable Outcome findRefusal(PendingBatch proxied) {
    if (!(proxied instanceof PendingCommandBatch writes)) {
      return intake.gate.hasRoom(0, 0) ? null : RequestChannel.OVERLOADED;
    }
    if (blockedGrants.blocksBatch(writes.commands) && !intake.gate.hasRoomForBlockedWrite(0, 0)) {
      // Protocol 4 has no LIMITED, and OVERLOADED would make a client limit all its requests.
      return new Outcome.Unknown(Outcome.Reason.TIMEOUT);
    }
    return intake.gate.admitProxiedWrites(writes.commands) ? null : RequestChannel.OVERLOADED;
  }

  private void handleOverdueBatches(long resendTimeoutNanos) {
    long nowNanos = context.getNowNanos();
    for (PendingBatch batch : batchesById.values()) {
      long ageNanos = nowNanos - batch.arrivalNanos;
      if (ageNanos < SCAN_INTERVAL_NANOS) {
        return;
      }
      // A batch that has left this replica stays charged for the work that it causes elsewhere.
      if (batch.attemptCount == 0
          || !router.isLeaderReachable()
          || (batch instanceof PendingQueryBatch && batch.attemptExecutor == context.getSelf())) {
        batch.dropAbandonedRequests();
      }
      if (ageNanos < resendTimeoutNanos || batch.getResults().isCompleted()) {
        continue;
      }
      if (largeResults.isReceiving(batch.id)) {
        continue;
      }
      if (ageNanos >= Timeouts.REQUEST_TIMEOUT_NANOS - batch.inheritedAgeNanos) {
        recordTimeout(batch);
        batch.getResults().completeRemaining(router.createTimeoutOutcome());
      } else if (batch.attemptCount == 0
          || getResendTimer(batch).getElapsedNanos(batch, nowNanos)
              >= resendTimeoutNanos + batch.getSizeBytes() * RESEND_ALLOWANCE_NANOS_PER_BYTE) {
        if (batch instanceof PendingCommandBatch writes && dependsOnLeaderLink(writes)) {
          router.recordUnansweredProposal(ageNanos);
        }
        // Another executor makes another entry, so an intact route gets a second attempt.
        boolean keepsRoute =
            batch.attemptCount == 1 && router.isPathToLeaderIntact(batch.attemptExecutor);
        sendBatch(batch, keepsRoute ? batch.attemptExecutor : chooseExecutor(batch));
      }
    }
  }

  /**
   * Returns whether {@code batch} depends on this replica's link to the leader alone: no grant
   * delays it, and its gateway cannot choose another proxy.
   */
  private boolean dependsOnLeaderLink(PendingCommandBatch batch) {
    return batch.attemptExecutor == context.getSelf()
        && (batch.proxyOrigin == null || !router.reachesOtherProxy(batch.proxyOrigin.sender()))
        && batch.attemptTerm == route.term()
        && batch.barrier == null
        && !batch.isBlocked()
        && !blockedGrants.isAwaitingRevocation();
  }

  private void recordTimeout(PendingBatch batch) {
    if (batch.isBlocked()) {
      return;
    }
    router.recordTimeout(batch.attemptExecutor);
    if (batch instanceof PendingCommandBatch && batch.attemptCount > 0) {
      overload.recordWriteTimeout();
    }
  }

  /**
   * A new leader may lack a command batch. A query batch leaves a lagging gateway once, and
   * otherwise stays on an intact route, as routes change often during an overload.
   */
  private boolean isAttemptObsolete(PendingBatch batch, int executor) {
    if (batch.attemptCount == 0) {
      return true;
    }
    if (batch instanceof PendingCommandBatch) {
      return batch.attemptTerm != route.term();
    }
    boolean onlyLocal = batch.attemptCount == 1 && batch.startedLocally;
    return batch.attemptExecutor != executor
        && (onlyLocal || !router.isPathToLeaderIntact(batch.attemptExecutor));
  }

  /** A batch that cannot proceed has no executor, so that it leaves as soon as it has one. */
  private int chooseExecutor(PendingBatch batch) {
    int executor =
        batch.proxyOrigin == null
            ? route.executor()
            : router.findExecutorFor(batch.proxyOrigin.sender());
    boolean executable =
        batch instanceof PendingCommandBatch ? route.leaderReachable() : recovery.isVoter();
    return executor == context.getSelf() && !executable ? Membership.NO_REPLICA : executor;
  }

  private void sendBatch(PendingBatch batch, int executor) {
    if (!backlog.holdsBatch(batch, route.term())) {
      startAttempt(batch, executor);
    }
  }

  private void startAttempt(PendingBatch batch, int executor) {
    if (batch instanceof PendingQueryBatch
        || batch.attemptCount == 0
        || batch.attemptTerm != route.term()) {
      batch.dropAbandonedRequests();
    } else if (batch.isAbandoned()) {
      // Its copy may be queued, so it stays charged, and its late answer shows the overload.
      return;
    }
    if (executor == Membership.NO_REPLICA || batch.getResults().isCompleted()) {
      return;
    }
    batch.attemptCount++;
    batch.attemptNanos = context.getNowNanos();
    batch.attemptExecutor = executor;
    batch.attemptTerm = route.term();
    if (executor != context.getSelf()) {
      context.sendMessage(executor, batch.createProxyMessage(context.getNowNanos()));
      return;
    }
    if (batch instanceof PendingCommandBatch commands) {
      proposer.proposeBatch(commands, batch.startedLocally);
    } else if (batch instanceof PendingQueryBatch queries && !batch.startedLocally) {
      reads.addBatch(queries.queries);
    }
    batch.startedLocally = true;
  }

  /** The first outcome is representative: {@code results} come from one entry, round or timeout. */
  private void recordResults(PendingBatch batch, ResultBatch results) {
    // An answer from the local state shows nothing about the route, or about the queues of rounds.
    if (batch.stale && batch.attemptCount == 0) {
      return;
    }
    Outcome outcome = results.getOutcome(0);
    if (outcome instanceof Outcome.Unknown) {
      return;
    }
    long latencyNanos = context.getNowNanos() - batch.arrivalNanos;
    // A barrier refuses an unissued client id without an entry.
    if (batch instanceof PendingCommandBatch writes
        && writes.barrier == null
        && results.getCount() == batch.getRequestCount()) {
      blockedGrants.recordAnswer(writes.commands);
    }
    if (!batch.isBlocked()) {
      overload.recordAnswers(
          batch instanceof PendingCommandBatch,
          AdmissionGate.computeWork(
              results.getCount(),
              batch.getSizeBytes() * results.getCount() / batch.getRequestCount()),
          latencyNanos);
    }
    if (batch instanceof PendingCommandBatch) {
      backlog.recordAnswer(batch.getSizeBytes() * results.getCount() / batch.getRequestCount());
    }
    if (batch.attemptCount > 0) {
      getResendTimer(batch).recordAnswer(batch, context.getNowNanos());
    }
    if (batch.proxyOrigin != null) {
      return;
    }
    router.recordAnswer(batch instanceof PendingCommandBatch);
    if (!(batch instanceof PendingQueryBatch queries)) {
      intake.loadMeter.recordAnsweredWrites(results.getCount(), latencyNanos);
    } else if (queries.queries.getBarrierCount() == 0
        && outcome instanceof Outcome.Answered answer) {
      intake.loadMeter.recordAnsweredReads(results.getCount(), answer.strategy(), latencyNanos);
    }
  }

  private ResendTimer getResendTimer(PendingBatch batch) {
    return resendTimers[2 * batch.attemptExecutor + (batch instanceof PendingCommandBatch ? 0 : 1)];
  }

  private void removeBatch(PendingBatch batch) {
    batchesById.remove(batch.id);
    if (batch.stale) {
      intake.staleReadLimit.removeBatch(batch);
    } else {
      intake.gate.releaseBatch(batch);
    }
    if (batch.proxyOrigin != null) {
      proxyOrigins.remove(batch.proxyOrigin);
    }
    if (batch instanceof PendingCommandBatch commands) {
      proposer.removeBatch(commands);
      intake.coldWrites.releaseUnits(commands.coldUnits);
    }
  }
}
