package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.checker.CheckOptions;
import io.sunlog.checker.CheckResult;
import io.sunlog.checker.HistoryChecker;
import io.sunlog.cli.Execution;
import io.sunlog.client.Inventory;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.security.Role;
import io.sunlog.server.security.TokenFile;
import io.sunlog.server.security.TokenGrant;
import io.sunlog.server.translation.FeedTranslator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the files that earlier versions wrote. An archive is never changed or removed. */
@Timeout(120)
@ParameterizedClass
@ValueSource(strings = {"format-1.zip", "released-cffc894.zip"})
class CompatibilityTest {
  private static final Membership MEMBERSHIP =
      new Membership(
          Stream.of("a-1", "a-2", "a-3").map(id -> new Membership.Member(id, "a")).toList());

  @Parameter String archiveName;
  @TempDir Path directory;
  private Path content;

  @BeforeEach
  void extractArchive() throws Exception {
    content = Fixture.extractArchive(archiveName, directory.resolve("content"));
  }

  @Test
  void snapshotHasItsGrantAndTheLogContinuesIt() throws Exception {
    StateLoader loader = new StateLoader(new InventoryFactory(), Limits.DEFAULT);
    try (Storage storage =
        Storage.open(
            LocalFileSystem.open(Fixture.getDataDirectory(content, 0)),
            new StorageIdentity(Fixture.CLUSTER_ID, "a-1"),
            StorageOptions.DEFAULT,
            loader)) {
      RecoveredState recovered = storage.getRecoveredState();
      assertThat(recovered.damage()).isNull();
      assertThat(recovered.entries()).isNotEmpty();
      assertThat(loader.takeState(recovered.snapshot()).getPrefix().grants())
          .map(Grant::getHolder)
          .containsExactly(2);
      // The simulator's clock gave the feed the year 1970, so a server soon deletes its segments.
      FeedTranslator translator = new FeedTranslator(Fixture.CLUSTER_ID, MEMBERSHIP);
      assertThat(((FeedReadResult.Records) storage.readFeed(1, 1000, 1 << 20)).records())
          .hasSize((int) recovered.snapshot().position().index())
          .map(record -> translator.translateEntry(record).getKindCase().name())
          .contains("REJOIN", "WRITE", "SKIPPED_WRITE", "EXPIRY", "POLICY", "HANDOFF", "NO_OP")
          .contains("GRANT", "REVOKE");
    }
  }

  @Test
  void clusterServesItsSeatsSessionsAndPolicy() throws Exception {
    try (TestDeployment deployment = Fixture.startCluster(content, directory.resolve("cluster"))) {
      SunlogClient client = deployment.connectAdmin(Transport.STREAM);
      assertInventory(client.getInventory());
      Request firstOrder =
          Request.parseFrom(Files.readAllBytes(content.resolve("first-order.request")));
      var retry = client.getDefaultSession().executeRequest(firstOrder).join();
      assertThat(retry.response().getOrderResult().getOrderId()).isEqualTo("o3");
      assertThat(client.getAdmin().getStatus().join().getValueOrThrow().getPolicy().getPaused())
          .isTrue();
    }
  }

  @Test
  void backupRestores() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory.resolve("restored"), 1)) {
      deployment.writeFiles("");
      String configuration = "--config=" + deployment.getReplicaFile(0, "sunlog.yaml");
      String backup = content.resolve("backup").toString();
      assertThat(Execution.executeCommand("restore", backup, configuration).error()).isEmpty();
      deployment.startServer(0);
      assertInventory(deployment.connectAdmin(Transport.STREAM).getInventory());
    }
  }

  @Test
  void configurationLoads() throws Exception {
    TestDeployment deployment = new TestDeployment(content.resolve("init"), 1);
    Files.write(
        content.resolve("init/topology.yaml"),
        Files.readAllBytes(content.resolve("topology.yaml")));
    assertThat(deployment.executeInit(Files.readString(content.resolve("deployment.yaml"))).error())
        .isEmpty();
    for (String name : Fixture.REPLICA_FILES) {
      Files.write(deployment.getReplicaFile(0, name), Files.readAllBytes(content.resolve(name)));
    }
    ServerConfiguration configuration = deployment.loadConfiguration(0);
    assertThat(configuration.node().clusterId()).isEqualTo(Fixture.CLUSTER_ID);
    assertThat(configuration.node().membership()).isEqualTo(MEMBERSHIP);
    assertThat(configuration.node().policy().pinnedReadStrategy()).isEqualTo(ReadStrategy.QUORUM);
    assertThat(TokenFile.readGrants(content.resolve("tokens.yaml")).values())
        .map(TokenGrant::role)
        .containsExactlyInAnyOrder(Role.READ, Role.WRITE, Role.ADMIN);
  }

  @Test
  void historyIsChecked() throws Exception {
    CheckResult result =
        HistoryChecker.checkHistory(content.resolve("history"), CheckOptions.DEFAULT);
    assertThat(result.isLinearizable()).isTrue();
    assertThat(result.reads()).isOne();
    assertThat(result.writes()).isGreaterThanOrEqualTo(8);
  }

  private static void assertInventory(Inventory inventory) {
    assertThat(inventory.getSeatRange("final", 0, 8).getValueOrThrow().getStates())
        .isEqualTo("sfhfsfff");
    assertThat(inventory.getOrder("final", "o3").getValueOrThrow().getBuyer()).isEqualTo("Zoë");
    assertThat(inventory.getHold("final", "h6").getValueOrThrow().getBuyer()).isEqualTo("cy");
  }
}
