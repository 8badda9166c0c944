package io.sunlog.cli.deployment;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.checker.HistoryWriter;
import io.sunlog.checker.Operation;
import io.sunlog.client.Transport;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.model.request.Request.Read;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.ClusterBuilder;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedTopology;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes a new archive for {@link CompatibilityTest}, with the command in
 * docs/internals/testing.md. The simulator runs the production storage code, and lets a script
 * decide what the files contain.
 */
class FixtureGenerator {
  private static final String EVENT_ID = "final";
  private static final int HOLDER = 2;

  private final List<Operation> operations = new ArrayList<>();
  private final GrantingController controller = new GrantingController();
  private SimulatedCluster cluster;
  private ClientSession session;

  @Test
  void writeFixture(@TempDir Path directory) throws Exception {
    Path file = Path.of(System.getProperty("fixture.file"));
    assertThat(file).as("an existing fixture is never replaced").doesNotExist();
    Request firstOrder = runScript();
    Path content = Files.createDirectory(directory.resolve("content"));
    Files.write(content.resolve("first-order.request"), firstOrder.toByteArray());
    writeHistory(content.resolve("history"));
    for (int replica = 0; replica < Fixture.REPLICA_COUNT; replica++) {
      exportFiles(
          cluster.getReplica(replica).getFileSystem(), Fixture.getDataDirectory(content, replica));
    }
    writeBackupAndConfiguration(content, directory.resolve("deployment"));
    try (var archive = FileSystems.newFileSystem(file, Map.of("create", "true"))) {
      Fixture.copyTree(content, archive.getPath("/"));
    }
  }

  /** Returns the request of the first order. */
  private Request runScript() {
    cluster =
        new ClusterBuilder()
            .setTopology(
                SimulatedTopology.fromRegions(
                    List.of("a"), new int[] {Fixture.REPLICA_COUNT}, new int[][] {{2}}))
            .setLimits(
                new Limits.Builder()
                    .setMaxSessionCount(1024)
                    .setMaxSessionBytes(1 << 20)
                    .setMaxPendingRequests(1024)
                    .setMaxBatchBytes(4096)
                    .setMaxBacklogBytes(1 << 20)
                    .setLogCacheBytes(1 << 16)
                    .setSnapshotIntervalBytes(4096)
                    .setSnapshotChunkBytes(4096)
                    .build())
            .setControllerFactory(_ -> controller)
            .startCluster();
    int leader = cluster.awaitReady();
    session = cluster.awaitSession(0);
    executeWrite(InventoryRequests.createEvent(EVENT_ID, 8));
    Request firstOrder = session.assignSequence(InventoryRequests.createOrder(EVENT_ID, "Zoë", 0));
    executeRequest(firstOrder);
    Call order = executeWrite(InventoryRequests.createOrder(EVENT_ID, "bob", 1));
    Request.Builder refund = Request.newBuilder();
    refund.getRefundOrderBuilder().setEventId(EVENT_ID).setBuyer("bob");
    refund.getRefundOrderBuilder().setOrderId(order.getResponse().getOrderResult().getOrderId());
    executeWrite(refund.build());
    executeWrite(InventoryRequests.createHold(EVENT_ID, "cy", 2, 900));
    executeWrite(InventoryRequests.createHold(EVENT_ID, "di", 3, 1));
    executeRequest(firstOrder);
    cluster.awaitCall(
        cluster.submitRequest(0, new ChangePolicy(TuningPolicy.Setting.CONTROLLER_ENABLED, 0)));
    cluster.runFor(ofSeconds(2));
    cluster.submitRequest(leader, new MoveLeader(leader == 0 ? 1 : 0));
    cluster.awaitEvent(ProtocolEvent.HANDOFF_COMPLETED);
    // The holder's new disk adds a revocation and a rejoin entry, and it is then granted again.
    controller.granting = true;
    cluster.awaitEvent(ProtocolEvent.GRANT_APPENDED);
    cluster.getReplica(HOLDER).wipeDisk();
    cluster.getReplica(HOLDER).startProcess();
    cluster.awaitEvent(ProtocolEvent.GRANT_APPENDED);
    while (cluster.getReplicas().stream().anyMatch(each -> each.getStatus().snapshotIndex() == 0)) {
      executeWrite(InventoryRequests.appendRecord(500));
    }
    executeWrite(InventoryRequests.createOrder(EVENT_ID, "eve", 4));
    executeRequest(InventoryRequests.getSeat(EVENT_ID, 4));
    cluster.runFor(ofSeconds(2));
    cluster.checkHistory();
    return firstOrder;
  }

  private Call executeWrite(Request write) {
    return executeRequest(session.assignSequence(write));
  }

  private Call executeRequest(Request request) {
    long invokeNanos = cluster.getNowNanos();
    Call call = cluster.awaitCall(cluster.submitRequest(0, request));
    assertThat(call.isOk()).as("ok: %s", call.getResponse()).isTrue();
    operations.add(new Operation(request, call.getResponse(), invokeNanos, cluster.getNowNanos()));
    return call;
  }

  private void writeHistory(Path directory) throws IOException {
    FeedTranslator translator = new FeedTranslator(Fixture.CLUSTER_ID, cluster.getMembership());
    try (HistoryWriter<Operation> part = HistoryWriter.createPart(directory, "script");
        HistoryWriter<LogEntry> feed = HistoryWriter.createFeed(directory)) {
      operations.forEach(part::append);
      cluster.getAppliedEntries().stream().map(translator::translateEntry).forEach(feed::append);
    }
  }

  private static void exportFiles(FileSystem source, Path directory) throws IOException {
    Files.createDirectories(directory);
    for (String name : source.listFiles()) {
      try (FileSystem.File file = source.openFile(name)) {
        byte[] bytes = new byte[Math.toIntExact(file.getSize())];
        file.read(ByteBuffer.wrap(bytes), 0);
        Files.write(directory.resolve(name), bytes);
      }
    }
  }

  /** Copies no key and no token. */
  private static void writeBackupAndConfiguration(Path content, Path directory) throws Exception {
    try (TestDeployment deployment = Fixture.startCluster(content, directory);
        OutputStream output = Files.newOutputStream(content.resolve("backup"))) {
      deployment.connectAdmin(Transport.STREAM).getAdmin().writeBackup(output);
      for (String name : List.of("deployment.yaml", "topology.yaml")) {
        Files.copy(directory.resolve(name), content.resolve(name));
      }
      for (String name : Fixture.REPLICA_FILES) {
        Files.copy(deployment.getReplicaFile(0, name), content.resolve(name));
      }
    }
  }

  private static final class GrantingController implements Controller {
    boolean granting;

    @Override
    public Plan choosePlan(Observation observation) {
      Read read =
          (Read)
              new RequestTranslator(Fixture.CLUSTER_ID)
                  .translateRequest(InventoryRequests.getSeat(EVENT_ID, 0));
      long[] scopes = {new InventoryFactory().createEmpty().getQueryScope(read.query())};
      int witnesses =
          ReplicaSets.of(HOLDER) | ReplicaSets.of((HOLDER + 1) % observation.replicas().size());
      List<GrantRequest> grants =
          granting ? List.of(new GrantRequest(HOLDER, witnesses, scopes)) : List.of();
      return new Plan(observation.leader(), 2, 0, grants, List.of());
    }

    @Override
    public void startLeadership(byte[] state, long ageNanos, boolean handoff, long nowNanos) {}

    @Override
    public void recordManualMove(int target, long nowNanos) {}

    @Override
    public byte[] exportState(long nowNanos) {
      return new byte[0];
    }

    @Override
    public byte[] explainPlan(long nowNanos) {
      return new byte[0];
    }
  }
}
