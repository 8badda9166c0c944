package io.sunlog.cli.deployment;

import static io.sunlog.cli.deployment.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.core.model.log.LogId;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.DeliveredPermit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log id, the permission to bootstrap and the epoch, from {@code init} to the status. */
class LogIdentityTest {
  @TempDir private Path directory;

  @Test
  void permissionFromInitFormsOneClusterOnly() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      deployment.writeFiles("");
      Path permit = deployment.getReplicaFile(0, DeliveredPermit.RELATIVE_PATH);
      Path data = deployment.startServer(0).node().dataDirectory();
      assertThat(permit).doesNotExist();
      waitUntil(
          () -> readStatus(deployment).getReady() && !Files.exists(data.resolve("bootstrap")));

      deployment.writeFiles("");
      waitUntil(() -> !Files.exists(permit));
      deployment.stopServer(0);
      Files.move(data, directory.resolve("lost"));
      deployment.startServer(0);

      waitUntil(() -> readStatus(deployment).getDiagnosis().getState().equals("needs_recovery"));
      ReplicaStatus status = readStatus(deployment);
      assertThat(status.getBootstrapPermitted()).isFalse();
      assertThat(status.getEpoch()).isEmpty();
      assertThat(status.getLogId())
          .isEqualTo(Files.readString(deployment.output.resolve("log-id")).strip());
    }
  }

  @Test
  void directoryOfAnotherLogIdIsRefused() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      deployment.writeFiles("");
      LogId firstId = deployment.startServer(0).node().logId();
      deployment.stopServer(0);
      UUID secondId = UUID.randomUUID();
      Files.writeString(deployment.output.resolve("log-id"), secondId.toString());
      deployment.writeFiles("");

      assertThatThrownBy(() -> deployment.startServer(0))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has log_id %s, but this replica has log_id %s", firstId, secondId);
    }
  }

  @Test
  void deploymentOfAnEarlierReleaseStaysWithoutALogId() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      deployment.writeFiles("");
      Files.delete(deployment.output.resolve("log-id"));

      deployment.writeFiles("");

      assertThat(deployment.loadConfiguration(0).node().logId())
          .isEqualTo(LogId.deriveFrom("test"));
    }
  }

  @Test
  void invalidLogIdIsNamedWithItsLine() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      deployment.writeFiles("");
      Path file = deployment.getReplicaFile(0, "sunlog.yaml");
      Files.writeString(
          file, Files.readString(file).replaceFirst("log_id: .*", "log_id: 1-2-3-4-5"));

      assertThatThrownBy(() -> deployment.loadConfiguration(0))
          .hasMessageContainingAll("log_id", "must be a UUID", "1-2-3-4-5");
    }
  }

  /** Nothing but their later epochs distinguishes the two copies of the fixture. */
  @Test
  void twoLogsOfE15b2a44AreDistinguishedAfterTheUpgrade() throws Exception {
    assertThat(upgradeCluster("first")).isNotEqualTo(upgradeCluster("second"));
  }

  @Test
  void directoryOfAnotherLogOfCffc894IsFencedAfterTheUpgrade() throws Exception {
    Path content = Fixture.extractArchive("released-cffc894-sales.zip", directory.resolve("zip"));
    try (TestDeployment deployment = Fixture.startCluster(content, directory.resolve("cluster"))) {
      waitUntil(() -> hasIdentifiedEpoch(deployment) && readStatus(deployment).getReady());
      deployment.stopServer(2);
      Files.move(deployment.loadConfiguration(2).node().dataDirectory(), directory.resolve("own"));

      assertOtherLogIsFenced(deployment);
    }
  }

  @Test
  void directoryOfAnotherLogOfCffc894IsFencedDuringTheUpgrade() throws Exception {
    Path content = Fixture.extractArchive("released-cffc894-sales.zip", directory.resolve("zip"));
    try (TestDeployment deployment =
        Fixture.startReplicas(content, directory.resolve("cluster"), 2)) {
      waitUntil(() -> readStatus(deployment).getReady());

      assertOtherLogIsFenced(deployment);
    }
  }

  /** Starts a-3 on a directory that has the same cluster id and terms, and other entries. */
  private void assertOtherLogIsFenced(TestDeployment deployment) throws Exception {
    NodeConfiguration configuration = deployment.loadConfiguration(2).node();
    Path content = Fixture.extractArchive("released-cffc894.zip", directory.resolve("other"));
    Fixture.copyTree(Fixture.getDataDirectory(content, 2), configuration.dataDirectory());

    try (SunlogNode node = SunlogNode.start(configuration, new InventoryFactory())) {
      waitUntil(() -> node.getTerminationFuture().isDone() || node.isReady());
      assertThat(node.getTerminationFuture()).isDone();
      assertThatThrownBy(node.getTerminationFuture()::join).hasMessageContaining("fenced");
    }
  }

  private static boolean hasIdentifiedEpoch(TestDeployment deployment) throws IOException {
    return !readStatus(deployment).getEpoch().matches("|0{15}2\\..*");
  }

  private String upgradeCluster(String name) throws Exception {
    Path content =
        Fixture.extractArchive("released-e15b2a44.zip", directory.resolve(name + "-zip"));
    try (TestDeployment deployment = Fixture.startCluster(content, directory.resolve(name))) {
      waitUntil(() -> hasIdentifiedEpoch(deployment));
      return readStatus(deployment).getEpoch();
    }
  }

  private static ReplicaStatus readStatus(TestDeployment deployment) throws IOException {
    try (SunlogClient client =
        deployment.connectClient(0, Transport.GRPC, deployment.readCredentials("admin"))) {
      return client.getAdmin().getStatus().join().getValueOrThrow();
    }
  }
}
