package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.Section;
import io.sunlog.cli.CommandProcesses;
import io.sunlog.cli.Execution;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.node.transport.LoopbackAddresses;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands of an archive. The archive module tests its contents. */
@Timeout(120)
class ContinuousBackupTest {
  @TempDir Path directory;

  @Test
  void followServesTheAlertsMetricsAndRestoreStopsAtTheIndex() throws Exception {
    String archive = directory.resolve("archive").toString();
    String metricsAddress =
        "127.0.0.1:" + LoopbackAddresses.findUnusedAddresses(1).getFirst().getPort();
    long keptIndex;
    try (TestDeployment source = new TestDeployment(directory.resolve("source"), 1)) {
      source.writeFiles("");
      source.startServer(0);
      SunlogClient client = source.connectAdmin(Transport.STREAM);
      Process process =
          CommandProcesses.createProcessBuilder(
                  List.of(
                      "backup",
                      archive,
                      "--follow",
                      "--keep=30d",
                      "--metrics-listen=" + metricsAddress,
                      "--endpoints=" + source.getAddress(0, Transport.STREAM),
                      "--ca-file=" + source.getCaFile(),
                      "--token-file=" + source.getTokenFile("admin")),
                  "-XX:TieredStopAtLevel=1")
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try {
        assertThat(process.inputReader().readLine())
            .startsWith(archive + " has cluster test through index ");
        keptIndex = createEvent(client, "kept");
        long lastIndex = createEvent(client, "undone");
        TestDeployment.waitUntil(
            () ->
                readMetrics(metricsAddress)
                    .contains(
                        "sunlog_archive_last_index{cluster_id=\"test\"} " + lastIndex + ".0"));
        assertThat(readMetrics(metricsAddress))
            .contains(
                Pattern.compile("sunlog_archive_\\w+")
                    .matcher(Files.readString(Path.of("../deploy/monitoring/alerts.yml")))
                    .results()
                    .map(MatchResult::group)
                    .toList());
        process.destroy();
        assertThat(process.waitFor()).isZero();
      } finally {
        process.destroyForcibly();
      }
    }

    assertThat(Execution.executeCommand("restore", archive, "--verify").output())
        .contains("cluster  test", "range    ", "damage   none");
    assertThat(
            Execution.executeCommand("log", "--backup", archive, "--from=" + (keptIndex + 1))
                .output())
        .contains("undone")
        .doesNotContain("kept");
    try (TestDeployment target = new TestDeployment(directory.resolve("target"), 1)) {
      target.executeInit(
          target.formatDocument().replace("cluster_id: test", "cluster_id: restored"));
      String configuration = "--config=" + target.getReplicaFile(0, "sunlog.yaml");
      assertThat(
              Execution.executeCommand(
                      "restore", archive, configuration, "--to-time=2001-01-01T00:00+09:00")
                  .error())
          .contains("cannot restore the time 2000-12-31T15:00:00Z; it has the indexes ");
      assertThat(
              Execution.executeCommand("restore", archive, configuration, "--to-index=" + keptIndex)
                  .output())
          .startsWith("restored cluster test at index " + keptIndex);
      target.startServer(0);
      var inventory = target.connectAdmin(Transport.STREAM).getInventory();
      assertThat(inventory.getEvent("kept").getValueOrThrow().getFree()).isEqualTo(10);
      assertThat(inventory.getEvent("undone").getReason()).isEqualTo("event_not_found");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          backup - --dir=d                             | cannot go to standard output
          backup s3://bucket/a --dir=d                 | need --follow
          backup a --keep=1d --dir=d                   | need --follow
          backup a --follow --keep=1w --dir=d          | --keep: "1w" is not a number
          backup a --follow --no-feed --dir=d          | --follow excludes
          backup a --follow --s3-endpoint=http://127.0.0.1:1 | needs an archive at s3://
          restore a                                    | give --config, --list or --verify
          restore a --list --to-index=1                | --list and --verify exclude
          restore a --to-index=1 --to-time=2           | --to-index excludes --to-time
          restore pom.xml --config=c --to-index=1      | need an archive
          cluster up --dir=d --to-index=1              | need an archive
          """)
  void conflictingOptionsAreUsageErrors(String arguments, String expectedMessage) {
    Execution execution = Execution.executeCommand(arguments.split(" "));

    assertThat(execution.exitCode()).isEqualTo(2);
    assertThat(execution.error()).contains(expectedMessage);
  }

  private static long createEvent(SunlogClient client, String eventId) {
    var event =
        CreateEventRequest.newBuilder()
            .setEventId(eventId)
            .addSections(Section.newBuilder().setName("floor").setSeats(10));
    var result = client.getInventory().createEvent(event.build());
    result.getValueOrThrow();
    return result.getIndex();
  }

  private static String readMetrics(String address) throws IOException {
    try (InputStream input = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
