package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.cli.Execution;
import io.sunlog.client.Transport;
import io.sunlog.server.SunlogServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovers twice from one directory of an earlier release, with no trace of the first recovery. */
@Timeout(180)
class ReleasedRecoveryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "released-e15b2a44-recovered.zip",
        "released-30b2e9ac-recovered.zip",
        "released-1b393998-recovered.zip"
      })
  void secondRecoveryIssuesOtherIdsAndFencesTheFirst(String archiveName) throws Exception {
    String firstOrder;
    Path firstDirectory;
    try (TestDeployment first = recoverCluster(archiveName, "first")) {
      firstOrder = buySeat(first);
      firstDirectory = first.loadConfiguration(2).node().dataDirectory();
    }

    try (TestDeployment second = recoverCluster(archiveName, "second")) {
      assertThat(buySeat(second)).isNotEqualTo(firstOrder);

      second.stopServer(2);
      Path secondDirectory = second.loadConfiguration(2).node().dataDirectory();
      Files.move(secondDirectory, directory.resolve("replaced"));
      Files.move(firstDirectory, secondDirectory);
      Fixture.replaceRuntimeDirectory();
      try (SunlogServer server = SunlogServer.start(second.loadConfiguration(2))) {
        assertThatThrownBy(server::awaitTermination).hasStackTraceContaining("is fenced");
      }
    }
  }

  private TestDeployment recoverCluster(String archiveName, String name) throws Exception {
    Path content = Fixture.extractArchive(archiveName, directory.resolve(name + "-content"));
    TestDeployment deployment = Fixture.startReplicas(content, directory.resolve(name), 1);
    deployment.startServer(1);
    deployment.startServer(2);
    TestDeployment.waitUntil(
        () -> executeCommand(deployment, "recover", "--confirm").exitCode() == 0);
    return deployment;
  }

  /** Returns the output, which has the order's id. */
  private static String buySeat(TestDeployment deployment) {
    Execution order =
        executeCommand(deployment, "order", "create", "late", "--buyer=ada", "--seats=50");
    assertThat(order.exitCode()).as(order.error()).isZero();
    return order.output();
  }

  private static Execution executeCommand(TestDeployment deployment, String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.add("--endpoints=" + deployment.getAddress(2, Transport.STREAM));
    arguments.add("--ca-file=" + deployment.getCaFile());
    arguments.add("--token-file=" + deployment.getTokenFile("admin"));
    return Execution.executeCommand(arguments.toArray(String[]::new));
  }
}
