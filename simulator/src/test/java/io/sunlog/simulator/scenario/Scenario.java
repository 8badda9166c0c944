package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatState;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.Change;
import io.sunlog.core.model.request.Request.ConfirmRecovery;
import io.sunlog.core.model.request.Request.ExecuteChange;
import io.sunlog.core.model.request.Request.IssueClientId;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.model.request.Request.PrepareRecovery;
import io.sunlog.core.model.request.Request.ReadPolicy;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.ClusterBuilder;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.FeedCheck;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.ObservedEvent;
import io.sunlog.simulator.cluster.SimulatedCaller;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.cluster.SimulatedTopology;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The fixture of the scripted tests: nine replicas in five regions, led by tokyo-1 with w=3, and
 * one event on sale. All durations are simulated. Every step is also checked by the simulator's
 * invariant monitors.
 */
abstract class Scenario {
  static final int TOKYO_1 = 0;
  static final int TOKYO_2 = 1;
  static final int SEOUL = 2;
  static final int FRANKFURT_1 = 3;
  static final int FRANKFURT_2 = 4;
  static final int LONDON_1 = 5;
  static final int LONDON_2 = 6;
  static final int VIRGINIA_1 = 7;
  static final int VIRGINIA_2 = 8;
  static final int REPLICA_COUNT = 9;

  /** Decides jitter, disk latencies and what a power loss keeps. */
  static final long SEED = Long.getLong("scenario.seed", 1);

  /** Scripts that do not choose a policy have leases on, unless {@code scenario.leases} is off. */
  private static final TuningPolicy POLICY =
      "off".equals(System.getProperty("scenario.leases"))
          ? TuningPolicy.AUTOMATIC
          : TuningPolicy.AUTOMATIC_WITH_LEASES;

  /** The duration of promises after {@link #useShortLinks}. */
  static final Duration SHORTEST_LEASE = ofMillis(500);

  static final String EVENT_ID = "show";

  /** The seat that scripts buy and read. The load never touches it. */
  static final int SEAT = 0;

  private static final int FIRST_LOAD_SEAT = 10;
  private static final int SEAT_COUNT = 4000;
  private static final Duration FAILOVER_LIMIT = ofSeconds(10);

  final ScriptedController controller = new ScriptedController();
  final ClusterBuilder builder =
      new ClusterBuilder().setSeed(SEED).setPolicy(POLICY).setControllerFactory(_ -> controller);

  /** The calls of {@link #startLoad}, oldest first. */
  final List<Call> loadCalls = new ArrayList<>();

  SimulatedCluster cluster;
  SimulatedNetwork network;
  ClientSession session;

  private long scriptStartNanos;
  private int lastLoadSeat = FIRST_LOAD_SEAT;
  private int lastSoldSeat = FIRST_LOAD_SEAT;
  private int orderCount;
  private int loadGeneration;
  private boolean sessionExpired;

  /** Makes every round trip between regions 10 ms, so that an election beats every timeout. */
  void useShortLinks() {
    SimulatedTopology paired = SimulatedTopology.createPaired();
    for (int[] row : paired.roundTripMicros()) {
      Arrays.setAll(row, peer -> Math.min(row[peer], 10_000));
    }
    builder.setTopology(paired);
  }

  void pinReadStrategy(ReadStrategy strategy) {
    builder.setPolicy(
        new TuningPolicy(true, TuningPolicy.UNPINNED, TuningPolicy.UNPINNED, strategy, true, true));
  }

  /** Starts the processes on empty disks. No simulated time passes. */
  void startProcesses() {
    cluster = builder.startCluster();
    network = cluster.getNetwork();
    cluster.addEventListener(
        event -> sessionExpired |= event.kind() == ProtocolEvent.RECOVERY_STARTED);
  }

  void createEvent() {
    session = cluster.awaitSession(TOKYO_1);
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(EVENT_ID, SEAT_COUNT)));
  }

  void startCluster() {
    startProcesses();
    cluster.awaitReady();
    cluster.runFor(ofSeconds(1));
    awaitMove(TOKYO_1, TOKYO_1);
    assertThat(cluster.awaitReady()).isEqualTo(TOKYO_1);
    createEvent();
    cluster.runFor(ofSeconds(1));
    scriptStartNanos = cluster.getNowNanos();
  }

  void moveLeader(int target) {
    cluster.runFor(ofSeconds(1));
    awaitMove(target, target);
    assertThat(cluster.awaitReady()).isEqualTo(target);
  }

  /** Moves the leader through {@code gateway}, and waits until {@code target} leads. */
  void awaitMove(int gateway, int target) {
    awaitOk(cluster.submitRequest(gateway, prepareChange(gateway, new MoveLeader(target))));
    cluster.awaitCondition("replica " + target + " to lead", () -> cluster.findLeader() == target);
  }

  void changeReplicationQuorum(int size) {
    controller.setReplicationQuorum(size);
    awaitQuorums(size, REPLICA_COUNT - size + 1);
    cluster.runFor(ofMillis(500));
  }

  void awaitQuorums(int replicationQuorum, int readQuorum) {
    QuorumConfiguration expected = new QuorumConfiguration(replicationQuorum, readQuorum);
    awaitStatus("all to use " + expected, status -> status.quorums().equals(expected));
  }

  /** Runs until the status of every running replica meets {@code condition}. */
  void awaitStatus(String description, Predicate<ReplicaStatus> condition) {
    pollUntil(
        description,
        () ->
            cluster.getReplicas().stream()
                .filter(SimulatedReplica::isRunning)
                .allMatch(replica -> condition.test(replica.getStatus())));
  }

  /** Tests {@code condition} every 10 ms, which is far cheaper than after every step. */
  void pollUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = cluster.getNowNanos() + ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      if (cluster.getNowNanos() > deadlineNanos) {
        fail("timed out waiting for %s; %s", description, cluster.describeReplicas());
      }
      cluster.runFor(ofMillis(10));
    }
  }

  /** Runs until the next election is won, and returns the winner. */
  int awaitElection() {
    return cluster.awaitEvent(ELECTION_WON).replica();
  }

  /** Returns the events of {@code kind} since {@link #startCluster} returned. */
  List<ObservedEvent> getEvents(ProtocolEvent kind) {
    // The last step's events are published by an action of the same instant.
    cluster.runFor(Duration.ZERO);
    return cluster.getEvents(kind).stream()
        .filter(event -> event.timeNanos() >= scriptStartNanos)
        .toList();
  }

  List<Integer> getReporters(ProtocolEvent kind) {
    return getEvents(kind).stream().map(ObservedEvent::replica).toList();
  }

  long getCount(RareState state) {
    return cluster.getCoverage().getCount(state);
  }

  SimulatedReplica getReplica(int index) {
    return cluster.getReplica(index);
  }

  void applyToReplicas(Consumer<SimulatedReplica> action, int... replicas) {
    Arrays.stream(replicas).mapToObj(this::getReplica).forEach(action);
  }

  static int[] getReplicasExcept(int... excluded) {
    return IntStream.range(0, REPLICA_COUNT)
        .filter(replica -> Arrays.stream(excluded).noneMatch(other -> other == replica))
        .toArray();
  }

  static int[] getAllReplicas() {
    return getReplicasExcept();
  }

  /** Returns a list that collects the matching messages which no earlier rule has taken. */
  List<Envelope> recordMessages(Predicate<Envelope> predicate) {
    List<Envelope> recorded = new ArrayList<>();
    network.dropMessages(
        envelope -> {
          if (predicate.test(envelope)) {
            recorded.add(envelope);
          }
          return false;
        });
    return recorded;
  }

  /** Takes a new client id after a recovery, which expires all earlier ones. */
  ClientSession getCurrentSession() {
    if (sessionExpired) {
      sessionExpired = false;
      session = cluster.awaitSession(cluster.awaitReady());
    }
    return session;
  }

  Call submitWrite(int gateway, Request write) {
    return cluster.submitRequest(gateway, getCurrentSession().assignSequence(write));
  }

  /** Returns an order by a new buyer, with its sequence. Submitting it again is a retry. */
  Request createOrder(int seat) {
    return getCurrentSession()
        .assignSequence(InventoryRequests.createOrder(EVENT_ID, "buyer-" + ++orderCount, seat));
  }

  Call submitOrder(int gateway, int seat) {
    return cluster.submitRequest(gateway, createOrder(seat));
  }

  Call submitRefund(int gateway, Request order, Call sale) {
    Request.Builder refund = Request.newBuilder();
    refund
        .getRefundOrderBuilder()
        .setEventId(EVENT_ID)
        .setBuyer(order.getCreateOrder().getBuyer())
        .setOrderId(sale.getResponse().getOrderResult().getOrderId());
    return submitWrite(gateway, refund.build());
  }

  Call submitRead(int gateway, int seat) {
    return cluster.submitRequest(gateway, InventoryRequests.getSeat(EVENT_ID, seat));
  }

  /** Reads {@link #SEAT} as a new caller, which has no clock token. */
  Call submitReadWithoutToken(int gateway) {
    return cluster.submitRequest(
        new SimulatedCaller(cluster::getNowNanos),
        gateway,
        InventoryRequests.getSeat(EVENT_ID, SEAT));
  }

  Call awaitOk(Call call) {
    assertThat(cluster.awaitCall(call).isOk()).as("ok: %s", call.getResponse()).isTrue();
    return call;
  }

  /** Returns {@code change} as a client sends it: with an id and the present revision. */
  ExecuteChange prepareChange(int gateway, Change change) {
    var policy =
        (Outcome.PolicyRead) awaitOutcome(cluster.submitRequest(gateway, new ReadPolicy()));
    var issued =
        (Outcome.ClientIdIssued) awaitOutcome(cluster.submitRequest(gateway, new IssueClientId()));
    return cluster.createChange(change, issued.clientId(), policy.revision());
  }

  /** Returns {@code recover} with a token. Submitting it again is a retry. */
  ConfirmRecovery prepareRecovery(int gateway, Recover recover) {
    Outcome outcome = awaitOutcome(cluster.submitRequest(gateway, new PrepareRecovery(recover)));
    return new ConfirmRecovery(recover, ((Outcome.TokenIssued) outcome).token());
  }

  Outcome awaitOutcome(Call call) {
    return cluster.awaitCall(call).getOutcome();
  }

  void assertRefused(Call call, String expectedText) {
    assertThat(awaitOutcome(call))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.message()).contains(expectedText));
  }

  SeatState awaitSeatState(Call read) {
    return awaitOk(read).getResponse().getSeat().getState();
  }

  Call sellSeat(int gateway, int seat) {
    return awaitOk(submitOrder(gateway, seat));
  }

  SeatState readSeat(int gateway, int seat) {
    return awaitSeatState(submitRead(gateway, seat));
  }

  static ReadStrategy getStrategy(Call read) {
    return ((Outcome.Answered) read.getOutcome()).strategy();
  }

  /**
   * Reads {@link #SEAT} every 10 ms, until {@link #stopLoad}. Returns the growing list of calls.
   */
  List<Call> pollSeat(int gateway) {
    List<Call> reads = new ArrayList<>();
    repeatAction(ofMillis(10), () -> reads.add(submitRead(gateway, SEAT)));
    return reads;
  }

  /** Asserts that a new read at each of {@code gateways} has no answer after 300 ms. */
  void assertNoReadIsAnswered(int... gateways) {
    List<Call> reads =
        Arrays.stream(gateways).mapToObj(gateway -> submitRead(gateway, SEAT)).toList();
    cluster.runFor(ofMillis(300));
    assertThat(reads).noneMatch(Call::isOk);
  }

  /** Runs {@code action} now and after every {@code interval}, until {@link #stopLoad}. */
  void repeatAction(Duration interval, Runnable action) {
    int generation = loadGeneration;
    action.run();
    cluster.scheduleAction(
        interval,
        () -> {
          if (generation == loadGeneration) {
            repeatAction(interval, action);
          }
        });
  }

  /**
   * Spreads 100 requests a second over {@code gateways}. Every fifth buys a seat, and the others
   * read the last seat that was sold, which exposes a stale read.
   */
  void startLoad(int... gateways) {
    SplittableRandom random = new SplittableRandom(loadCalls.size());
    repeatAction(
        ofMillis(10),
        () -> {
          int gateway = gateways[random.nextInt(gateways.length)];
          loadCalls.add(
              loadCalls.size() % 5 == 0
                  ? submitLoadOrder(gateway)
                  : submitRead(gateway, lastSoldSeat));
        });
  }

  /** Appends a record of {@code sizeBytes} after every {@code interval}. */
  void startRecordLoad(int gateway, Duration interval, int sizeBytes) {
    repeatAction(
        interval,
        () -> loadCalls.add(submitWrite(gateway, InventoryRequests.appendRecord(sizeBytes))));
  }

  void stopLoad() {
    loadGeneration++;
  }

  /** Stops the load, and asserts that each of its calls succeeded within {@code maxLatency}. */
  void assertLoadSucceeded(Duration maxLatency) {
    stopLoad();
    assertThat(loadCalls).isNotEmpty();
    for (Call call : loadCalls) {
      assertThat(awaitOk(call).getLatency()).isLessThan(maxLatency);
    }
  }

  /** Asserts that a new write succeeds through each of {@code gateways} within 10 s. */
  void assertWritesResume(int... gateways) {
    long deadlineNanos = cluster.getNowNanos() + FAILOVER_LIMIT.toNanos();
    Map<Integer, Call> attempts = new TreeMap<>();
    Arrays.stream(gateways).forEach(gateway -> attempts.put(gateway, submitLoadOrder(gateway)));
    while (!attempts.isEmpty() && cluster.getNowNanos() < deadlineNanos) {
      cluster.runFor(ofMillis(50));
      attempts.values().removeIf(Call::isOk);
      attempts.replaceAll((gateway, call) -> call.isDone() ? submitLoadOrder(gateway) : call);
    }
    assertThat(attempts.keySet())
        .as("gateways without a write in %s; %s", FAILOVER_LIMIT, cluster.describeReplicas())
        .isEmpty();
  }

  /** Ends every fault, and runs until all replicas are ready and have applied a new write. */
  void healCluster() {
    network.healAllLinks();
    network.releaseAllRules();
    network.setNoise(SimulatedNetwork.Noise.NONE);
    for (SimulatedReplica replica : cluster.getReplicas()) {
      replica.cancelDiskFaults();
      replica.repairDiskSpeed();
      replica.resumeProcess();
      replica.startProcess();
    }
    assertWritesResume(getAllReplicas());
    long index = cluster.getAppliedEntries().getLast().entry().getIndex();
    awaitStatus(
        "all to apply " + index, status -> status.ready() && status.appliedIndex() >= index);
  }

  /**
   * Heals the cluster, compares all replicas' inventories, and checks the history and the feeds.
   */
  void healAndCheckHistory() {
    stopLoad();
    healCluster();
    awaitStatus("all calls to end", status -> status.pendingRequestCount() == 0);
    Request.Builder request = Request.newBuilder();
    request.getGetSeatRangeBuilder().setEventId(EVENT_ID).setCount(lastLoadSeat + 1);
    List<Call> reads =
        Arrays.stream(getAllReplicas())
            .mapToObj(gateway -> cluster.submitRequest(gateway, request.build()))
            .toList();
    assertThat(reads.stream().map(read -> awaitOk(read).getResponse().getSeatRange()).distinct())
        .hasSize(1);
    assertThat(cluster.checkHistory().ignoredReads()).isZero();
    FeedCheck.checkFeeds(cluster, cluster.getAppliedEntries().getLast().entry().getIndex());
  }

  private Call submitLoadOrder(int gateway) {
    int seat = ++lastLoadSeat;
    Call order = submitOrder(gateway, seat);
    order.setCallback(() -> lastSoldSeat = order.isOk() ? seat : lastSoldSeat);
    return order;
  }
}
