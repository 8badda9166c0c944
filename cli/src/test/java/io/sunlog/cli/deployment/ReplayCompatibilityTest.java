package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sunlog.cli.Execution;
import io.sunlog.client.Inventory;
import io.sunlog.client.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares this version with what a release answered on the same data. The log has every kind of
 * write, deletions of events with orders among them, both before and after the snapshot.
 */
@Timeout(120)
class ReplayCompatibilityTest {

  @TempDir Path directory;
  private Path content;

  @BeforeEach
  void extractArchive() throws Exception {
    content = Fixture.extractArchive("released-cffc894-sales.zip", directory.resolve("content"));
  }

  @Test
  void everyEntryReplaysToItsReleasedResult() throws Exception {
    try (TestDeployment deployment = Fixture.startCluster(content, directory.resolve("cluster"))) {
      assertReleasedSeats(deployment);
      Execution log = Fixture.readFeed(deployment);

      assertThat(log.error()).isEmpty();
      RecordedJson.assertFeedPrefix(log, content.resolve("feed.jsonl"));
    }
  }

  @Test
  void newOperationsWorkAlthoughAReplicaHasNotReturned() throws Exception {
    try (TestDeployment deployment =
        Fixture.startReplicas(content, directory.resolve("cluster"), 2)) {
      Execution cancel =
          Execution.executeCommand(
              "event",
              "cancel",
              "late",
              "--endpoints=" + deployment.getAddress(0, Transport.STREAM),
              "--ca-file=" + deployment.getCaFile(),
              "--token-file=" + deployment.getTokenFile("admin"));

      assertThat(cancel.error()).isEmpty();
      assertThat(cancel.exitCode()).isZero();
    }
  }

  @Test
  void backupRestoresEverySeat() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory.resolve("restored"), 1)) {
      deployment.writeFiles("");
      String configuration = "--config=" + deployment.getReplicaFile(0, "sunlog.yaml");
      String backup = content.resolve("backup").toString();
      assertThat(Execution.executeCommand("restore", backup, configuration).error()).isEmpty();
      deployment.startServer(0);
      assertReleasedSeats(deployment);
    }
  }

  private void assertReleasedSeats(TestDeployment deployment) throws IOException {
    Inventory inventory = deployment.connectAdmin(Transport.STREAM).getInventory();
    JsonNode expectedStates = RecordedJson.MAPPER.readTree(content.resolve("seats.json").toFile());
    for (String eventId : List.of("early", "late")) {
      assertThat(inventory.getSeatRange(eventId, 0, 100).getValueOrThrow().getStates())
          .isEqualTo(expectedStates.get(eventId).asText());
    }
  }
}
