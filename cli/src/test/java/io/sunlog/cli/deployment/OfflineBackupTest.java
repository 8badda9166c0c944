package io.sunlog.cli.deployment;

import static io.sunlog.cli.Execution.executeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Section;
import io.sunlog.cli.Execution;
import io.sunlog.client.Inventory;
import io.sunlog.client.Transport;
import io.sunlog.node.BackupFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OfflineBackupTest {
  @TempDir Path directory;

  @Test
  void releasedDirectoryStaysUnchangedAndRestores() throws Exception {
    Path content =
        Fixture.extractArchive("released-cffc894-sales.zip", directory.resolve("content"));
    Path data = Fixture.getDataDirectory(content, 1);
    var expectedFiles = Fixture.readFiles(data);

    Execution backup = executeBackup("--data-directory=" + data);

    assertThat(backup.exitCode()).isZero();
    assertThat(backup.output()).contains("change feed from index 1\n");
    assertThat(backup.error()).contains("lacks any acknowledged write that this replica did not");
    assertThat(Fixture.readFiles(data)).isEqualTo(expectedFiles);
    String feed = readBackupFeed();
    assertThat(feed.lines().count())
        .isGreaterThanOrEqualTo(Files.readAllLines(content.resolve("feed.jsonl")).size());
    assertThat(feed.indexOf("wall_time_ms")).isNegative();
    try (TestDeployment restored = new TestDeployment(directory.resolve("restored"), 1)) {
      restored.writeFiles("");
      String configuration = "--config=" + restored.getReplicaFile(0, "sunlog.yaml");
      assertThat(executeCommand("restore", getFile().toString(), configuration).error()).isEmpty();
      restored.startServer(0);
      Inventory inventory = restored.connectAdmin(Transport.STREAM).getInventory();
      JsonNode expectedStates = new ObjectMapper().readTree(content.resolve("seats.json").toFile());
      for (String eventId : List.of("early", "late")) {
        assertThat(inventory.getSeatRange(eventId, 0, 100).getValueOrThrow().getStates())
            .isEqualTo(expectedStates.get(eventId).asText());
      }
      Files.delete(getFile());
      assertThat(executeBackup("--data-directory=" + data, configuration).error())
          .contains("cluster_id \"simulation\" and 3 replicas", "has \"test\" and 1");
    }
  }

  @Test
  void missingStartOfAFeedOfFormat1IsReportedAsUnverifiable() throws Exception {
    Path content =
        Fixture.extractArchive("released-cffc894-sales.zip", directory.resolve("content"));
    Path data = Fixture.getDataDirectory(content, 1);
    Files.delete(data.resolve("feed-0000000000000000001"));

    Execution log = executeCommand("log", "--data-directory=" + data, "--limit=1");
    Execution backup = executeBackup("--data-directory=" + data);
    Files.delete(getFile());
    Execution archive = executeBackup("--data-directory=" + data, "--feed-from=1");

    String finding = "unverifiable: the change feed lacks the indexes 1 to ";
    assertThat(log.output()).contains("damage    " + finding).doesNotContain("damage    none");
    assertThat(backup.error()).contains(finding);
    assertThat(List.of(log.exitCode(), backup.exitCode(), archive.exitCode()))
        .containsExactly(0, 0, 1);
  }

  @Test
  void refusesARunningReplicaAndHasItsFeedAfterTheStop() throws Exception {
    try (TestDeployment source = new TestDeployment(directory, 1)) {
      source.writeFiles("");
      long startMillis = System.currentTimeMillis();
      source.startServer(0);
      String configuration = "--config=" + source.getReplicaFile(0, "sunlog.yaml");
      var event = CreateEventRequest.newBuilder().setEventId("gala");
      event.addSections(Section.newBuilder().setName("floor").setSeats(5));
      Inventory inventory = source.connectAdmin(Transport.HTTP).getInventory();
      inventory.createEvent(event.build()).getValueOrThrow();
      assertThat(
              inventory
                  .readLog(ReadLogRequest.getDefaultInstance())
                  .getValueOrThrow()
                  .getEntriesList())
          .isNotEmpty()
          .allSatisfy(
              entry ->
                  assertThat(entry.getWallTimeMs())
                      .isBetween(startMillis, System.currentTimeMillis()));
      Execution expectedFeed =
          executeCommand(
              "log",
              "--json",
              "--endpoints=" + source.getAddress(0, Transport.STREAM),
              "--ca-file=" + source.getCaFile(),
              "--token-file=" + source.getTokenFile("admin"));

      assertThat(executeBackup(configuration).error()).contains("is in use");
      assertThat(getFile()).doesNotExist();
      source.stopServer(0);

      assertThat(executeBackup(configuration).exitCode()).isZero();
      assertThat(readBackupFeed())
          .contains("gala", "wall_time_ms")
          .isEqualTo(expectedFeed.output());
    }
  }

  @Test
  void damagedLogGivesTheReadablePartAndFails() throws Exception {
    Path data = Fixture.getDataDirectory(Fixture.extractArchive("format-1.zip", directory), 0);
    Path segment = data.resolve("log-0000000000000000001");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[1500] ^= 1;
    Files.write(segment, bytes);

    Execution backup = executeBackup("--data-directory=" + data, "--feed-from=5");

    assertThat(backup.exitCode()).isOne();
    assertThat(backup.error())
        .contains("has only its readable part", segment.getFileName() + " is corrupt");
    assertThat(BackupFile.verifyFile(getFile()).getFirstFeedIndex()).isEqualTo(5);
    assertThat(executeBackup("--data-directory=" + data, "--max-rate=1").exitCode()).isEqualTo(2);
  }

  private Path getFile() {
    return directory.resolve("offline.backup");
  }

  private String readBackupFeed() {
    return executeCommand("log", "--json", "--backup=" + getFile()).output();
  }

  private Execution executeBackup(String... options) {
    return executeCommand(
        Stream.concat(Stream.of("backup", getFile().toString()), Stream.of(options))
            .toArray(String[]::new));
  }
}
