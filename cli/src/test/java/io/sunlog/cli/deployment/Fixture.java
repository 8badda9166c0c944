package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sunlog.cli.Execution;
import io.sunlog.client.Transport;
import io.sunlog.node.storage.RuntimeDirectory;
import io.sunlog.server.DeliveredPermit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The layout of an archive of {@link FixtureGenerator} or tools/system-tests/write_fixtures.py. */
final class Fixture {
  static final String CLUSTER_ID = "simulation";
  static final int REPLICA_COUNT = 3;

  /** The feed in an archive must not expire as the archive ages. */
  static final int RETENTION_DAYS = 36_500;

  static final List<String> REPLICA_FILES = List.of("sunlog.yaml", "tokens.yaml");

  private Fixture() {}

  /**
   * Extracts the archive {@code name} into {@code directory}, and returns that. Later replicas get
   * a new runtime directory, because the watermarks of an earlier extraction would show a rollback.
   */
  static Path extractArchive(String name, Path directory) throws Exception {
    replaceRuntimeDirectory();
    Path file = Path.of(Fixture.class.getResource("/fixtures/" + name).toURI());
    try (var archive = FileSystems.newFileSystem(file)) {
      copyTree(archive.getPath("/"), directory);
    }
    return directory;
  }

  /** Replicas that start later find no watermark, as after a reboot. */
  static void replaceRuntimeDirectory() throws IOException {
    Path runtimeParent = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "runtime-");
    System.setProperty(RuntimeDirectory.PROPERTY_NAME, runtimeParent.toString());
  }

  static Path getDataDirectory(Path content, int replica) {
    return content.resolve("data/a-" + (replica + 1));
  }

  /** Starts servers in {@code directory}, on copies of the data directories in {@code content}. */
  static TestDeployment startCluster(Path content, Path directory) throws IOException {
    return startReplicas(content, directory, REPLICA_COUNT);
  }

  /** As {@link #startCluster}, for only the first {@code runningCount} replicas. */
  static TestDeployment startReplicas(Path content, Path directory, int runningCount)
      throws IOException {
    TestDeployment deployment = new TestDeployment(directory, REPLICA_COUNT);
    Path expectedFile = content.resolve("expected.json");
    String clusterId = CLUSTER_ID;
    String settings = "log_retention: " + RETENTION_DAYS + "d";
    String logId = "";
    if (Files.exists(expectedFile)) {
      JsonNode expected = RecordedJson.MAPPER.readTree(expectedFile.toFile());
      clusterId = expected.get("cluster_id").asText();
      logId = expected.path("log_id").asText();
    } else {
      settings += ", read_strategy: quorum";
    }
    String document =
        deployment.formatDocument().replace("cluster_id: test", "cluster_id: " + clusterId)
            + "settings: {"
            + settings
            + "}\n";
    assertThat(deployment.executeInit(document).error()).isEmpty();
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      replaceLogId(deployment, replica, logId);
    }
    for (int replica = 0; replica < runningCount; replica++) {
      copyTree(
          getDataDirectory(content, replica),
          deployment.loadConfiguration(replica).node().dataDirectory());
      deployment.startServer(replica);
    }
    return deployment;
  }

  /** {@code logId} is empty for a release whose {@code sunlog init} wrote none. */
  private static void replaceLogId(TestDeployment deployment, int replica, String logId)
      throws IOException {
    Path file = deployment.getReplicaFile(replica, "sunlog.yaml");
    assertThat(file).content().contains("\nlog_id:");
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("\nlog_id:.*", logId.isEmpty() ? "" : "\nlog_id: " + logId));
    Files.delete(deployment.getReplicaFile(replica, DeliveredPermit.RELATIVE_PATH));
  }

  /** Prints the whole change feed of the first replica, as JSON. */
  static Execution readFeed(TestDeployment deployment) {
    return Execution.executeCommand(
        "log",
        "--json",
        "--endpoints=" + deployment.getAddress(0, Transport.STREAM),
        "--ca-file=" + deployment.getCaFile(),
        "--token-file=" + deployment.getTokenFile("admin"));
  }

  /** Returns the content of each file in {@code directory}, by name. */
  static Map<String, ByteBuffer> readFiles(Path directory) throws IOException {
    Map<String, ByteBuffer> files = new TreeMap<>();
    for (String name : directory.toFile().list()) {
      files.put(name, ByteBuffer.wrap(Files.readAllBytes(directory.resolve(name))));
    }
    return files;
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(file).toString());
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
  }
}
