package io.sunlog.cli.deployment;

import static io.sunlog.cli.deployment.RecordedJson.MAPPER;
import static io.sunlog.cli.deployment.RecordedJson.assertFeedPrefix;
import static io.sunlog.cli.deployment.RecordedJson.assertFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sunlog.cli.Execution;
import io.sunlog.client.Transport;
import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.CallbackQueue;
import io.sunlog.core.execution.machine.ExecutionState;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.StateExecutor;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.support.Limits;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageOptions;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Upgrades the clusters that tools/system-tests/write_fixtures.py has saved, and requires the
 * answers that their release gave.
 */
@Timeout(180)
@ParameterizedClass
@ValueSource(
    strings = {
      "released-e15b2a44.zip",
      "released-e15b2a44-recovered.zip",
      "released-e15b2a44-restored.zip",
      "released-30b2e9ac.zip",
      "released-30b2e9ac-recovered.zip",
      "released-30b2e9ac-restored.zip",
      "released-1b393998.zip",
      "released-1b393998-recovered.zip",
      "released-1b393998-restored.zip"
    })
class ReleasedClusterTest {
  private static final Set<String> VARYING_READ_FIELDS =
      Set.of("index", "read_strategy", "clock_token", "clock_min_age_ms", "expires_in_s");

  @Parameter String archiveName;
  @TempDir Path directory;
  private Path content;
  private JsonNode expected;
  private TestDeployment deployment;

  @BeforeEach
  void extractArchive() throws Exception {
    content = Fixture.extractArchive(archiveName, directory.resolve("content"));
    expected = MAPPER.readTree(content.resolve("expected.json").toFile());
  }

  @AfterEach
  void stopServers() {
    if (deployment != null) {
      deployment.close();
    }
  }

  /** The second start reads this version's files, and a-1 then has only what its peers send. */
  @Test
  void clusterHasItsDataAfterTheUpgradeAndAfterADiskIsReplaced() throws Exception {
    deployment = Fixture.startCluster(content, directory.resolve("cluster"));
    assertReleasedData();

    File dataDirectory = deployment.loadConfiguration(0).node().dataDirectory().toFile();
    for (int replica = 0; replica < Fixture.REPLICA_COUNT; replica++) {
      deployment.stopServer(replica);
    }
    assertThat(dataDirectory.renameTo(directory.resolve("replaced").toFile())).isTrue();
    for (int replica = 0; replica < Fixture.REPLICA_COUNT; replica++) {
      deployment.startServer(replica);
    }

    assertReleasedData();
    for (int replica = 0; replica < Fixture.REPLICA_COUNT; replica++) {
      deployment.stopServer(replica);
      assertStoredAnnouncements(deployment.loadConfiguration(replica).node());
    }
  }

  @Test
  void backupHasItsFeedAndRestores() throws Exception {
    Path backup = content.resolve("backup");

    assertFeedPrefix(
        Execution.executeCommand("log", "--json", "--backup=" + backup),
        content.resolve("backup-feed.jsonl"));
    assertRestores(backup);
  }

  /** a-2 has led or followed to the log's end in every archive. */
  @Test
  void offlineBackupOfAnOldDirectoryRestores() throws Exception {
    Path backup = directory.resolve("offline.backup");
    String source = "--data-directory=" + Fixture.getDataDirectory(content, 1);

    Execution execution = Execution.executeCommand("backup", backup.toString(), source);

    assertThat(execution.exitCode()).as(execution.error()).isZero();
    assertRestores(backup);
  }

  /** A past announcement stays in the state, so this does not depend on the date. */
  private void assertStoredAnnouncements(NodeConfiguration node) throws Exception {
    StateLoader loader = new StateLoader(new InventoryFactory(), Limits.DEFAULT);
    try (Storage storage =
        Storage.open(
            LocalFileSystem.open(node.dataDirectory()),
            node.getStorageIdentity(),
            StorageOptions.DEFAULT,
            loader)) {
      RecoveredState recovered = storage.getRecoveredState();
      AppliedState snapshot =
          recovered.snapshot() == null
              ? loader.createEmptyState(node.membership())
              : loader.takeState(recovered.snapshot());
      ExecutionState state = snapshot.getExecutionState();
      var executor = new StateExecutor(state, snapshot.getPrefix(), new CallbackQueue());
      for (LogEntry entry : recovered.entries()) {
        executor.applyEntry(entry, null, new ExecutionTimer(null), Integer.MAX_VALUE);
      }
      assertThat(state.getOperatorState().getSales().sales())
          .zipSatisfy(
              listOpeningSeconds().toList(),
              (sale, seconds) ->
                  assertThat(sale.openingMillis() / 1000.0).isCloseTo(seconds, within(1.0)));
    }
  }

  private void assertRestores(Path backup) throws Exception {
    deployment = new TestDeployment(directory.resolve("restored"), 1);
    deployment.writeFiles("");
    String configuration = "--config=" + deployment.getReplicaFile(0, "sunlog.yaml");
    assertThat(Execution.executeCommand("restore", backup.toString(), configuration).error())
        .isEmpty();
    deployment.startServer(0);
    assertReads();
  }

  private void assertReleasedData() throws Exception {
    assertReads();
    assertResends();
    assertFields(
        "policy", sendRequest("/v1/status", null).get("policy"), expected.get("policy"), Set.of());
    assertAnnouncements();
    assertFeedPrefix(Fixture.readFeed(deployment), content.resolve("feed.jsonl"));
    if (expected.has("lost_index")) {
      String path = "/v1/log?from=" + (expected.get("lost_index").asLong() + 1);
      assertThat(sendRequest(path, null).path("reason").asText()).isEqualTo("entries_lost");
    }
  }

  private void assertReads() throws Exception {
    TestDeployment.waitUntil(() -> sendRequest("/v1/status", null).path("ready").asBoolean());
    assertThat(expected.get("reads").size()).isPositive();
    for (JsonNode read : expected.get("reads")) {
      String path = read.get("path").asText();
      assertFields(path, sendRequest(path, null), read.get("response"), VARYING_READ_FIELDS);
    }
  }

  private void assertResends() throws Exception {
    assertThat(expected.get("writes").size()).isPositive();
    for (JsonNode write : expected.get("writes")) {
      assertFields(
          write.get("body").toString(),
          resendWrite(write),
          write.get("response"),
          Set.of("expires_in_s"));
    }
    if (expected.has("expired_write")) {
      assertThat(resendWrite(expected.get("expired_write")).path("reason").asText())
          .isEqualTo("session_expired");
    }
  }

  private void assertAnnouncements() throws Exception {
    String json = sendRequest("/v1/admin/explain", null).get("json").asText();
    double nowSeconds = System.currentTimeMillis() / 1000.0;
    List<Double> openingSeconds =
        MAPPER.readTree(json).findValues("opens_in_seconds").stream()
            .filter(seconds -> seconds.asDouble() > 0)
            .map(seconds -> nowSeconds + seconds.asDouble())
            .toList();
    List<Double> expectedSeconds =
        listOpeningSeconds().filter(seconds -> seconds > nowSeconds).toList();
    assertThat(openingSeconds)
        .as(json)
        .zipSatisfy(
            expectedSeconds,
            (actual, seconds) -> assertThat(actual).isCloseTo(seconds, within(5.0)));
  }

  /** e15b2a44 stored no announcements. */
  private Stream<Double> listOpeningSeconds() {
    return archiveName.contains("e15b2a44")
        ? Stream.empty()
        : expected.findValues("opens_at_ms").stream().map(millis -> millis.asLong() / 1000.0);
  }

  private JsonNode resendWrite(JsonNode write) throws Exception {
    return sendRequest(write.get("path").asText(), write.get("body"));
  }

  /** Sends a GET to a-1, or a POST if {@code body} is not null, until it needs no resend. */
  private JsonNode sendRequest(String path, JsonNode body) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create("https://" + deployment.getAddress(0, Transport.HTTP) + path))
            .header("Authorization", deployment.readCredentials("admin").getAuthorization());
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    }
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(deployment.getCaFile().toFile())
                .build();
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls.context()).build()) {
      HttpResponse<String> response;
      do {
        response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      } while (response.statusCode() == 503 || response.statusCode() == 504);
      return MAPPER.readTree(response.body());
    }
  }
}
