package io.sunlog.simulator.cluster;

import io.sunlog.api.StalenessField;
import io.sunlog.api.v1.Response;
import io.sunlog.checker.CheckOptions;
import io.sunlog.checker.CheckResult;
import io.sunlog.checker.HistoryChecker;
import io.sunlog.checker.Operation;
import io.sunlog.checker.Violation;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.read.StaleReads;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.server.translation.AnswerEncoder;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.simulator.invariant.Coverage;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Production replicas on simulated time, driven by one thread. Replicas are named by their index.
 *
 * <p>Time passes only in {@link #runFor}, {@link #runUntil} and the {@code await} methods, which
 * throw {@link InvariantViolation} at the first step that breaks an invariant. Faults are methods
 * of {@link #getReplica} and {@link #getNetwork}. End a script with {@link #checkHistory}.
 */
public final class SimulatedCluster {
  private static final int MAX_FEED_DELAY_MILLIS = 100;

  private static final Duration AWAIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration TOKEN_POLL_INTERVAL = Duration.ofMillis(100);

  private record RecordedCall(io.sunlog.api.v1.Request request, Call call) {}

  private final Environment environment;
  private final SimulatedNetwork network;
  private final SimulatedCaller defaultCaller = new SimulatedCaller(this::getNowNanos);
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private final RequestTranslator translator;
  private final List<RecordedCall> history = new ArrayList<>();
  private final List<ObservedEvent> events = new ArrayList<>();
  private final OperatorMonitor operators;
  private final WriteResultMonitor writeResults = new WriteResultMonitor();
  private IndexSet losableFeedIndexes = IndexSet.EMPTY;

  SimulatedCluster(ClusterBuilder options) {
    environment = new Environment(options);
    translator = new RequestTranslator(Environment.CLUSTER_ID, environment.membership.members());
    operators = new OperatorMonitor(environment.membership);
    environment.eventListeners.add(events::add);
    network = new SimulatedNetwork(environment, this::deliverMessage);
    for (int index = 0; index < environment.membership.getReplicaCount(); index++) {
      replicas.add(new SimulatedReplica(environment, network, index));
    }
    replicas.forEach(network::addReplica);
    replicas.forEach(SimulatedReplica::startProcess);
    pollClockTokens();
  }

  /** Returns the caller of the requests that name none. It polls every gateway for clock tokens. */
  public SimulatedCaller getDefaultCaller() {
    return defaultCaller;
  }

  /** Returns the settings of every replica's configuration file. */
  public TuningPolicy getConfiguredPolicy() {
    return environment.options.policy;
  }

  public Membership getMembership() {
    return environment.membership;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedReplica getReplica(int index) {
    return replicas.get(index);
  }

  public List<SimulatedReplica> getReplicas() {
    return Collections.unmodifiableList(replicas);
  }

  public ReplicaStatus getStatus(int replica) {
    return replicas.get(replica).getStatus();
  }

  /** Returns the running leader with the highest term, or {@link Membership#NO_REPLICA}. */
  public int findLeader() {
    return replicas.stream()
        .filter(SimulatedReplica::isRunning)
        .map(SimulatedReplica::getStatus)
        .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
        .max(Comparator.comparingLong(ReplicaStatus::term))
        .map(ReplicaStatus::self)
        .orElse(Membership.NO_REPLICA);
  }

  public long getNowNanos() {
    return environment.scheduler.getNowNanos();
  }

  public Coverage getCoverage() {
    return environment.coverage;
  }

  /** Returns a hash of the times and order of all deliveries, events and outcomes so far. */
  public long getTraceDigest() {
    return environment.getDigest();
  }

  /** Returns each entry that any replica has applied, from index 1. */
  public List<AppliedEntry> getAppliedEntries() {
    return environment.logs.getAppliedEntries();
  }

  /** Returns whether a hold that was due at {@code logTimeMillis} has not expired yet. */
  public boolean hasDueHolds(long logTimeMillis) {
    return environment.logs.getReads().hasDueCommands(logTimeMillis);
  }

  /** Returns the witnesses of any open grant in the log of the running {@code replica}. */
  public List<Integer> getWitnesses(int replica) {
    List<Grant.Summary> grants = getStatus(replica).grants();
    return IntStream.range(0, replicas.size())
        .filter(
            peer -> grants.stream().anyMatch(each -> ReplicaSets.contains(each.witnesses(), peer)))
        .boxed()
        .toList();
  }

  /** Returns the holders in the log of {@code replica}, once for each open grant. */
  public List<Integer> getHolders(int replica) {
    return replicas.get(replica).isRunning()
        ? getStatus(replica).grants().stream().map(Grant.Summary::holder).toList()
        : List.of();
  }

  /** Returns the events of {@code kind} so far, oldest first. */
  public List<ObservedEvent> getEvents(ProtocolEvent kind) {
    return events.stream().filter(event -> event.kind() == kind).toList();
  }

  /** Returns whether {@code violation} follows from the one rollback outside the fault model. */
  public boolean isExplainedByUndetectedRollback(InvariantViolation violation) {
    return findRollbackEvidence(violation) != null;
  }

  /** Returns what traces {@code violation} to that rollback, or null. */
  public @Nullable String findRollbackEvidence(InvariantViolation violation) {
    return environment.logs.getRollbacks().findEvidence(violation);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until {@code condition}, tested after each step, holds. Returns false at the timeout. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!environment.scheduler.runNextAction(deadlineNanos)) {
        return false;
      }
    }
    return true;
  }

  /** Runs until {@code condition} holds, and reports a liveness violation after 30 s. */
  public void awaitCondition(String description, BooleanSupplier condition) {
    if (!runUntil(condition, AWAIT_TIMEOUT)) {
      throw new InvariantViolation(
          InvariantViolation.Kind.LIVENESS,
          "timed out waiting for " + description + "; " + describeReplicas());
    }
  }

  /**
   * Runs until there is a leader and every running, unpaused replica is ready. Returns the leader.
   */
  public int awaitReady() {
    awaitCondition(
        "all running replicas to be ready",
        () ->
            replicas.stream()
                    .allMatch(
                        replica ->
                            !replica.isRunning()
                                || replica.isPaused()
                                || replica.getStatus().ready())
                && findLeader() != Membership.NO_REPLICA);
    return findLeader();
  }

  /** Runs until {@code call} is done, and returns it. */
  public Call awaitCall(Call call) {
    awaitCondition("the outcome of a call", call::isDone);
    return call;
  }

  /**
   * Runs until the next event of {@code kind}. Messages of the event's step are still in flight.
   */
  public ObservedEvent awaitEvent(ProtocolEvent kind) {
    List<ObservedEvent> found = new ArrayList<>();
    runOnNextEvent(kind, found::add);
    awaitCondition(kind.name(), () -> !found.isEmpty());
    return found.getFirst();
  }

  /** Runs until {@code gateway} has issued a client id. */
  public ClientSession awaitSession(int gateway) {
    Call call = awaitCall(submitRequest(gateway, new Request.IssueClientId()));
    if (!call.isOk()) {
      throw new InvariantViolation(
          InvariantViolation.Kind.LIVENESS, "no client id was issued: " + call.getOutcome());
    }
    return new ClientSession(call.getResponse().getClient().getClientId());
  }

  /** Runs {@code action} after {@code delay}. It must not advance the time itself. */
  public void scheduleAction(Duration delay, Runnable action) {
    environment.scheduler.scheduleAction(delay.toNanos(), action);
  }

  /** Calls {@code listener} right after each step that reports an event. */
  public void addEventListener(Consumer<ObservedEvent> listener) {
    environment.eventListeners.add(listener);
  }

  /** Calls {@code action} once, right after the next step that reports an event of {@code kind}. */
  public void runOnNextEvent(ProtocolEvent kind, Consumer<ObservedEvent> action) {
    addEventListener(
        new Consumer<>() {
          @Override
          public void accept(ObservedEvent event) {
            if (event.kind() == kind) {
              environment.eventListeners.remove(this);
              action.accept(event);
            }
          }
        });
  }

  /** Submits an inventory request, and records it in the history. */
  public Call submitRequest(int gateway, io.sunlog.api.v1.Request request) {
    return submitRequest(defaultCaller, gateway, request);
  }

  /** Submits an inventory request of {@code caller}, and records it in the history. */
  public Call submitRequest(SimulatedCaller caller, int gateway, io.sunlog.api.v1.Request request) {
    Request translated = translator.translateRequest(request);
    ReplicaProcess process = replicas.get(gateway).getProcess();
    int maxStalenessMillis = StalenessField.readFrom(request);
    int stalenessMillis =
        maxStalenessMillis == 0 || process == null
            ? StaleReads.TOO_STALE
            : process.measureStalenessMillis(maxStalenessMillis);
    Call call =
        process != null && translated instanceof Request.Read read && stalenessMillis >= 0
            ? sendStaleRead(process, read.query(), stalenessMillis)
            : sendRequest(caller, gateway, translated);
    history.add(new RecordedCall(request, call));
    return call;
  }

  /** Returns the median of the running replicas' wall clocks, or 0 if none runs. */
  public long readMedianWallTimeMillis() {
    long[] times =
        replicas.stream()
            .map(SimulatedReplica::getProcess)
            .filter(Objects::nonNull)
            .mapToLong(process -> process.readClocks().wallTimeMillis())
            .sorted()
            .toArray();
    return times.length == 0 ? 0 : times[(times.length - 1) / 2];
  }

  /** Returns the first write of {@code clientId}. An announcement is dated by a running replica. */
  public Request.ExecuteChange createChange(
      Request.Change change, ClientId clientId, long expectedRevision) {
    long wallTimeMillis =
        replicas.stream()
            .map(SimulatedReplica::getProcess)
            .filter(Objects::nonNull)
            .mapToLong(process -> process.readClocks().wallTimeMillis())
            .findFirst()
            .orElse(0);
    return new Request.ExecuteChange(
        new Payload.OperatorChange(
            new WriteId(clientId, 1, 0),
            expectedRevision,
            change.createCommand(getMembership(), wallTimeMillis)));
  }

  /** Submits a request outside the history, such as {@link Request.MoveLeader}. */
  public Call submitRequest(int gateway, Request request) {
    return sendRequest(defaultCaller, gateway, request);
  }

  /** Makes the replicas answer reads with {@code max_staleness_ms}, from their next tick on. */
  public void enableStaleReads() {
    environment.staleReadsEnabled = true;
  }

  private Call sendStaleRead(ReplicaProcess process, byte[] query, int stalenessMillis) {
    Call call = new Call(getNowNanos());
    Request read = new Request.Read(query, null, true);
    process.submitRequest(
        read,
        () -> false,
        outcome -> {
          Response.Builder response = translator.translateOutcome(read, outcome);
          if (outcome instanceof Outcome.Answered) {
            AnswerEncoder.addStaleness(response, stalenessMillis);
          }
          call.complete(outcome, response.build(), getNowNanos());
        });
    return call;
  }

  private Call sendRequest(SimulatedCaller caller, int gateway, Request request) {
    Call call = new Call(getNowNanos());
    ReplicaProcess process = replicas.get(gateway).getProcess();
    if (process != null) {
      process.issueClockToken(caller.createTokenReceiver(gateway));
      Request timedRequest = caller.addCallerTime(gateway, request);
      Consumer<Outcome> checkRead = createReadCheck(caller, gateway, timedRequest);
      operators.observeSubmission(request, call);
      process.submitRequest(
          timedRequest,
          call::isCancelled,
          outcome -> {
            checkRead.accept(outcome);
            Response response = translator.translateOutcome(request, outcome).build();
            environment.addToDigest(response.getIndex());
            writeResults.observeOutcome(request, outcome, environment.logs.getCommitIndex());
            call.complete(outcome, response, getNowNanos());
          });
    }
    return call;
  }

  /**
   * Tells the monitors of a new cluster that a disk has a restored snapshot at {@code position}.
   */
  public void observeRestore(LogPosition position) {
    environment.logs.observeRestore(position);
  }

  /** Lets each confirmed recovery lose the committed entries that its winner lacks. */
  public void acceptRecoveryLoss() {
    environment.logs.acceptRecoveryLoss();
  }

  /** Lets a leader that is reverted with its memory write a position again, but not apply it. */
  public void acceptForkAfterRevert() {
    environment.logs.acceptForkAfterRevert();
  }

  private boolean isLostInRecovery(Call call) {
    return call.isDone() && environment.logs.isDiscarded(call.getResponse().getIndex());
  }

  /** Lets a confirmed recovery lose the committed entries after {@code index}. */
  public void acceptLossAfter(long index) {
    environment.logs.discardCommitsAfter(index);
  }

  /**
   * A result can reach its client before the protocol thread adds its entry to the feed. That
   * includes the results that are delivered during this wait.
   */
  private void waitForAnsweredEntries() {
    for (int waitedMillis = 0;
        waitedMillis < MAX_FEED_DELAY_MILLIS && hasAnswerBeyondFeed();
        waitedMillis++) {
      runFor(Duration.ofMillis(1));
    }
  }

  private boolean hasAnswerBeyondFeed() {
    List<AppliedEntry> records = getAppliedEntries();
    long feedIndex = records.isEmpty() ? 0 : records.getLast().entry().getIndex();
    return history.stream()
        .map(RecordedCall::call)
        .filter(call -> call.isDone() && !isLostInRecovery(call))
        .anyMatch(call -> call.getResponse().getIndex() > feedIndex);
  }

  /** Checks all recorded calls against the applied entries, and throws at a violation. */
  public CheckResult checkHistory() {
    waitForAnsweredEntries();
    operators.checkEntries(getAppliedEntries(), environment.logs::isDiscarded);
    writeResults.checkResults(getAppliedEntries(), environment.logs::isDiscarded);
    FeedTranslator feed = new FeedTranslator(Environment.CLUSTER_ID, environment.membership);
    var entries = getAppliedEntries().stream().map(feed::translateEntry).toList();
    MovedWrites movedWrites = new MovedWrites(environment.logs, feed);
    List<Operation> operations = new ArrayList<>();
    for (var recorded : history) {
      Operation operation = recorded.call().createOperation(recorded.request(), getNowNanos());
      Operation moved = movedWrites.findMovedOperation(operation);
      if (moved != null || !isLostInRecovery(recorded.call())) {
        operations.add(moved != null ? moved : operation);
      }
    }
    CheckResult result = HistoryChecker.checkHistory(operations, entries, CheckOptions.DEFAULT);
    if (!result.isLinearizable()) {
      boolean onlyReads =
          Set.of(Violation.Kind.STALE_READ, Violation.Kind.READ_INVERSION)
              .containsAll(result.violationCounts().keySet());
      throw new InvariantViolation(
          onlyReads ? InvariantViolation.Kind.OUTDATED_READ : InvariantViolation.Kind.HISTORY,
          result.violations().getFirst().toString());
    }
    return result;
  }

  /** Describes each replica's state in one line, for failure messages. */
  public String describeReplicas() {
    return replicas.stream().map(this::describeReplica).collect(Collectors.joining("; "));
  }

  /**
   * Lets entries be absent from all feeds, because the more than {@code f} {@code damagedReplicas}
   * have not fetched their feeds yet. This excludes the entries that another replica stores, even
   * if it is stopped, and those after {@code maxIndex}.
   */
  public void acceptFeedLoss(int damagedReplicas, long maxIndex) {
    List<AppliedEntry> applied = getAppliedEntries();
    if (applied.isEmpty()) {
      return;
    }
    IndexSet indexes =
        IndexSet.ofRange(1, Math.min(maxIndex, applied.getLast().entry().getIndex()));
    for (SimulatedReplica replica : replicas) {
      if (!ReplicaSets.contains(damagedReplicas, replica.getIndex())) {
        indexes = indexes.withoutIndexes(replica.findRecoverableIndexes(applied));
      }
    }
    losableFeedIndexes = losableFeedIndexes.withIndexes(indexes);
  }

  /**
   * Must precede the loss of the disks of {@code lostReplicas}. A survivor relies on their copies
   * until the first heartbeat of a new start of one of them. This lets the expired entries that it
   * evicts until then be absent from all feeds, unless another survivor has a copy.
   */
  public void acceptEvictionsUntilHeartbeat(int lostReplicas) {
    List<AppliedEntry> applied = getAppliedEntries();
    List<Long> oldBootIds = new ArrayList<>();
    IndexSet[] copies = new IndexSet[replicas.size()];
    for (SimulatedReplica replica : replicas) {
      int index = replica.getIndex();
      boolean lost = ReplicaSets.contains(lostReplicas, index);
      copies[index] = lost ? IndexSet.EMPTY : replica.findRecoverableIndexes(applied);
      ReplicaProcess process = replica.getProcess();
      if (process != null && lost) {
        oldBootIds.add(process.getBootId());
      } else if (process != null) {
        network.runBeforeNextMessage(
            envelope ->
                envelope.recipient() == index
                    && replica.getProcess() == process
                    && envelope.message() instanceof Message.Heartbeat
                    && ReplicaSets.contains(lostReplicas, envelope.sender())
                    && !oldBootIds.contains(envelope.senderBootId()),
            () -> acceptEvictions(replica, copies));
      }
    }
  }

  /** Removes what {@code survivor} has evicted from its element of {@code copies}. */
  private void acceptEvictions(SimulatedReplica survivor, IndexSet[] copies) {
    FeedCoverage coverage = survivor.getFeedCoverage();
    int index = survivor.getIndex();
    IndexSet evicted =
        copies[index]
            .intersectWith(IndexSet.ofRange(1, coverage.expiryIndex() - 1))
            .withoutIndexes(coverage.stored());
    copies[index] = copies[index].withoutIndexes(evicted);
    for (IndexSet remaining : copies) {
      evicted = evicted.withoutIndexes(remaining);
    }
    losableFeedIndexes = losableFeedIndexes.withIndexes(evicted);
  }

  IndexSet getLosableFeedIndexes() {
    return losableFeedIndexes;
  }

  /** Returns the size limit that {@code f + 1} replicas reach or exceed. */
  long getGuaranteedFeedBytes() {
    return replicas.stream()
        .mapToInt(SimulatedReplica::getIndex)
        .mapToLong(environment.options.feedRetentionBytes)
        .sorted()
        .skip(replicas.size() - getMembership().getToleratedFailures() - 1L)
        .findFirst()
        .orElseThrow();
  }

  private String describeReplica(SimulatedReplica replica) {
    String id = environment.membership.getId(replica.getIndex());
    if (!replica.isRunning()) {
      return id + " stopped";
    }
    ReplicaStatus status = replica.getStatus();
    return "%s %s term %d last %d applied %d w %d"
        .formatted(
            id,
            status.voterState() == VoterState.VOTER ? status.role() : status.voterState(),
            status.term(),
            status.lastIndex(),
            status.appliedIndex(),
            status.quorums().replicationQuorum());
  }

  private Consumer<Outcome> createReadCheck(SimulatedCaller caller, int gateway, Request request) {
    Consumer<Outcome> leaseCheck = createLeaseCheck(caller, gateway, request);
    return request instanceof Request.Read read
        ? environment
            .logs
            .getGrants()
            .getWitnesses()
            .createReadCheck(environment.logs.getReads().getQueryScope(read.query()), leaseCheck)
        : leaseCheck;
  }

  private Consumer<Outcome> createLeaseCheck(SimulatedCaller caller, int gateway, Request request) {
    return request instanceof Request.ReadRequest read
            && caller.getClock().isReliable()
            && getConfiguredPolicy().leaseMode() != LeaseMode.ALWAYS
        ? environment.logs.getTermLeases().createReadCheck(gateway, read.callerTime() != null)
        : _ -> {};
  }

  private void pollClockTokens() {
    for (SimulatedReplica replica : replicas) {
      ReplicaProcess process = replica.getProcess();
      if (process != null && !process.isPaused()) {
        process.issueClockToken(defaultCaller.createTokenReceiver(replica.getIndex()));
      }
    }
    scheduleAction(TOKEN_POLL_INTERVAL, this::pollClockTokens);
  }

  private void deliverMessage(Envelope envelope) {
    ReplicaProcess process = replicas.get(envelope.recipient()).getProcess();
    if (process != null) {
      process.receiveMessage(envelope);
    }
  }
}
