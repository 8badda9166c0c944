package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Announcement;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.cli.Execution;
import io.sunlog.client.Admin;
import io.sunlog.client.Transport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands through a-1, which the configuration excludes from leading. */
@Timeout(120)
class LeaderPolicyTest {
  private TestDeployment deployment;
  private Admin admin;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    deployment = new TestDeployment(directory, 3);
    deployment.writeFiles("settings: {excluded_leaders: 'a-1, a-2'}\n");
    for (int replica = 0; replica < 3; replica++) {
      deployment.startServer(replica);
    }
    admin =
        deployment.connectClient(0, Transport.HTTP, deployment.readCredentials("admin")).getAdmin();
    waitForLeader("a-3");
  }

  @AfterEach
  void stopCluster() {
    deployment.close();
  }

  @Test
  void exclusionMovesTheLeaderAndTheStatusExplainsThePolicy() throws Exception {
    assertThat(executeCommand("leader move a-2").error()).contains("a-2 is excluded from leading");
    assertThat(executeCommand("controller exclude a").error()).contains("cannot include all");
    assertThat(executeCommand("controller exclude a-1 mars").error()).contains("\"mars\"");
    assertThat(executeCommand("controller exclude").exitCode()).isEqualTo(2);
    assertThat(executeCommand("controller exclude a-1 a-3").error()).isEmpty();
    waitForLeader("a-2");

    assertThat(executeCommand("controller announce a --at +1h").error()).isEmpty();
    assertThat(executeCommand("controller pause").error()).isEmpty();
    assertThat(executeCommand("controller announce a --at +2h").error())
        .contains("warning: the announcement has no effect while the controller is paused");

    TestDeployment.waitUntil(
        () -> getStatus().getAnnouncementsCount() == 2 && getStatus().getPolicy().getPaused());
    ReplicaStatus status = getStatus();
    Announcement second = status.getAnnouncements(1);
    assertThat(second.getOpensInMs()).isBetween(7_000_000L, 7_201_000L);
    assertThat(status.getClusterVersion().getInventory())
        .isPositive()
        .isEqualTo(status.getPeers(1).getVersions().getInventory());
    assertThat(executeCommand("status").output())
        .contains("paused, a-1,a-3 excluded from leading", "Cluster version:    protocol 5")
        .containsPattern("Software: .* on all replicas")
        .containsPattern("Announced sale: +a at .*Z; no effect while the controller is paused");
    assertThat(executeCommand("controller exclude --none").error()).isEmpty();
    assertThat(executeCommand("leader move a-1").error()).isEmpty();
  }

  private ReplicaStatus getStatus() {
    return admin.getStatus().join().getValueOrThrow();
  }

  private void waitForLeader(String id) throws Exception {
    TestDeployment.waitUntil(() -> getStatus().getLeader().equals(id) && getStatus().getReady());
  }

  private Execution executeCommand(String command) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.add("--endpoints=" + deployment.getAddress(0, Transport.STREAM));
    arguments.add("--ca-file=" + deployment.getCaFile());
    arguments.add("--token-file=" + deployment.getTokenFile("admin"));
    return Execution.executeCommand(arguments.toArray(String[]::new));
  }
}
