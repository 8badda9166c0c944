package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Replicas of a {@link CounterMachine} in this process, with real sockets and files. */
final class InProcessCluster implements AutoCloseable {
  /** Small limits, with which the state machine always runs on the execution thread. */
  static final Limits BACKGROUND_LIMITS =
      new Limits.Builder()
          .setMaxSessionCount(1024)
          .setMaxSessionBytes(1 << 20)
          .setMaxPendingRequests(4096)
          .setMaxBatchBytes(4096)
          .setMaxBacklogBytes(1 << 20)
          .setLogCacheBytes(1024)
          .setSnapshotIntervalBytes(8192)
          .setSnapshotChunkBytes(512)
          .setBusyExecutionPercent(0)
          .build();

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final TuningPolicy POLICY = new TuningPolicy(false, 0, 0, null, true, true);

  private final Path directory;
  private final Limits limits;
  private final Membership membership;
  private final List<InetSocketAddress> addresses;
  private final Map<Integer, SunlogNode> nodes = new TreeMap<>();
  private ClientId clientId;
  private long lastSequence;

  InProcessCluster(Path directory, int replicaCount, Limits limits) throws IOException {
    this.directory = directory;
    this.limits = limits;
    this.membership =
        new Membership(
            IntStream.range(0, replicaCount)
                .mapToObj(replica -> new Membership.Member("replica-" + replica, "region"))
                .toList());
    this.addresses = LoopbackAddresses.findUnusedAddresses(replicaCount);
  }

  NodeConfiguration createConfiguration(String clusterId, int replica) {
    return new NodeConfiguration(
        clusterId,
        membership,
        replica,
        directory.resolve(membership.getId(replica)),
        addresses.get(replica),
        addresses,
        POLICY,
        new FeedRetention(1 << 30, 1, Duration.ofDays(1)),
        limits,
        false,
        null,
        LogId.deriveFrom(clusterId));
  }

  SunlogNode startNode(int replica) throws IOException {
    return startNode(replica, CounterMachine.FACTORY);
  }

  SunlogNode startNode(int replica, StateMachineFactory factory) throws IOException {
    SunlogNode node = SunlogNode.start(createConfiguration("test", replica), factory);
    nodes.put(replica, node);
    return node;
  }

  void startAllNodes() throws IOException {
    for (int replica = 0; replica < membership.getReplicaCount(); replica++) {
      startNode(replica);
    }
    waitUntilReady();
  }

  void stopNode(int replica) {
    nodes.remove(replica).close();
  }

  SunlogNode getNode(int replica) {
    return nodes.get(replica);
  }

  void waitUntilReady() {
    waitUntil(() -> nodes.values().stream().allMatch(node -> node.getStatus().ready()));
  }

  int waitForLeader() {
    int[] leader = {Membership.NO_REPLICA};
    waitUntil(
        () -> {
          leader[0] =
              nodes.values().stream()
                  .map(SunlogNode::getStatus)
                  .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
                  .mapToInt(ReplicaStatus::self)
                  .findFirst()
                  .orElse(Membership.NO_REPLICA);
          return leader[0] != Membership.NO_REPLICA;
        });
    return leader[0];
  }

  Request createWrite(int gateway, byte[] command) {
    if (clientId == null) {
      clientId =
          executeRequest(gateway, new Request.IssueClientId(), Outcome.ClientIdIssued.class)
              .clientId();
    }
    return new Request.Write(new Payload.ClientCommand(clientId, ++lastSequence, 0, command));
  }

  /** Adds {@code amount} to the counter through {@code gateway}, and returns the new total. */
  long addToCounter(int gateway, long amount) {
    Request write = createWrite(gateway, CounterMachine.encodeValue(amount));
    return CounterMachine.decodeValue(
        executeRequest(gateway, write, Outcome.Written.class).result());
  }

  long readCounter(int gateway) {
    Request read = new Request.Read(new byte[0]);
    return CounterMachine.decodeValue(
        executeRequest(gateway, read, Outcome.Answered.class).result());
  }

  /** Resends {@code request} while its outcome is unknown, as a client does. */
  <T extends Outcome> T executeRequest(int gateway, Request request, Class<T> expectedType) {
    Outcome[] outcome = new Outcome[1];
    waitUntil(
        () -> {
          outcome[0] = submitRequest(getNode(gateway), request).join();
          return !(outcome[0] instanceof Outcome.Unknown);
        });
    assertThat(outcome[0]).isInstanceOf(expectedType);
    return expectedType.cast(outcome[0]);
  }

  static CompletableFuture<Outcome> submitRequest(SunlogNode node, Request request) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    node.submit(request, outcome::complete);
    return outcome.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .withFailMessage(() -> "timeout of waitUntil, with " + describeNodes())
          .isNegative();
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  @Override
  public void close() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
  }

  private List<String> describeNodes() {
    return nodes.values().stream()
        .map(node -> node.getStatus() + " " + node.getTerminationFuture())
        .toList();
  }
}
