package io.sunlog.server;

import static io.sunlog.server.MonitoredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The health checks and metrics of three real replicas, and the files in deploy/monitoring. */
@Timeout(180)
class MonitoringTest {
  private static final Path DEPLOYMENT = Path.of("../deploy/monitoring");
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(sunlog|process|jvm)_[a-z_]+");

  @TempDir Path directory;
  private MonitoredCluster cluster;

  @BeforeEach
  void configureCluster() throws Exception {
    cluster = new MonitoredCluster(TestConfigurations.createCluster(directory, 3));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void readinessAndRestartSafetyFollowTheQuorum() throws Exception {
    cluster.startReplica(0);
    assertReadiness("learner");

    cluster.startCluster();
    waitUntil(() -> assertReadiness(null));
    waitUntil(() -> assertRestartSafety(1, true, true, true));

    cluster.stopReplica(2);
    waitUntil(() -> assertRestartSafety(0, false, false, true));
    waitUntil(() -> assertReadiness(null));

    cluster.stopReplica(1);
    waitUntil(() -> assertReadiness("no_leader"));
    waitUntil(() -> assertRestartSafety(-1, false, false, false));
    assertThat(cluster.sendGet(0, "/v1/events").statusCode()).isEqualTo(503);
    assertThat(cluster.sumSeries(0, "sunlog_unknown_outcomes_total", "no_leader")).isPositive();
    assertThat(cluster.sumSeries(0, "sunlog_has_leader", "")).isZero();

    cluster.startReplica(1);
    waitUntil(() -> assertReadiness(null));
  }

  @Test
  void statusNamesTheStrategyThatAnswersReads() throws Exception {
    cluster.startCluster();
    assertReadStrategy("leader");

    cluster.sendPost(0, "/v1/admin/policy", "{'read_strategy':'lease'}");
    waitUntil(() -> assertReadStrategy("lease"));
  }

  @Test
  void writeOfAnExpiredSessionCountsAsFailed() throws Exception {
    cluster.startCluster();
    String clientId = cluster.sendPost(1, "/v1/clients", "").get("client_id").asText();
    String path = "/v1/events/" + MonitoredCluster.EVENT_ID + "/open";
    String identity = "{'client_id':'" + clientId + "','sequence':";
    cluster.sendPost(1, path, identity + "1}");
    cluster.sendPost(1, path, identity + "2,'first_unanswered_sequence':2}");

    cluster.sendPost(1, path, identity + "1}", 410);

    waitUntil(
        () -> assertThat(cluster.sumSeries(1, "sunlog_failed_requests_total", "")).isEqualTo(1));
    assertThat(cluster.sumSeries(1, "sunlog_completed_requests_total", "write")).isEqualTo(2);
    assertThat(cluster.sumSeries(1, "sunlog_unknown_outcomes_total", "session_expired"))
        .isEqualTo(1);
  }

  @Test
  void metricsCountRequestsAndCoverTheRulesAndTheDocumentation() throws Exception {
    cluster.startCluster();
    for (int count = 0; count < 5; count++) {
      cluster.sendTraffic(1);
    }
    waitUntil(
        () -> {
          assertThat(cluster.sumSeries(1, "sunlog_requests_total", "\"write\"")).isEqualTo(5);
          assertThat(cluster.sumSeries(1, "sunlog_write_duration_seconds_count", "")).isEqualTo(5);
          assertThat(cluster.sumSeries(1, "sunlog_read_duration_seconds_bucket", "+Inf"))
              .isEqualTo(5);
        });
    assertThat(cluster.sumSeries(1, "sunlog_log_write_duration_seconds_sum", "")).isPositive();
    assertThat(cluster.sumSeries(1, "sunlog_protocol_events_total", "\"empty_disk_flagged"))
        .isEqualTo(1);
    assertThat(cluster.sumSeries(1, "sunlog_protocol_events_total", "\"disk_flagged")).isZero();

    int leader = (cluster.findLeader() + 1) % 3;
    cluster.moveLeader(leader);
    List<String> usedNames = new ArrayList<>();
    for (String file : List.of("alerts.yml", "grafana-dashboard.json")) {
      usedNames.addAll(findMetricNames(Files.readString(DEPLOYMENT.resolve(file))));
    }
    // The archiver serves these, and ContinuousBackupTest checks them.
    usedNames.removeIf(name -> name.startsWith("sunlog_archive_"));
    // It needs TLS, so DashboardTest checks it.
    usedNames.remove("sunlog_certificate_expiry_timestamp_seconds");
    waitUntil(
        () -> {
          cluster.sendTraffic(1);
          assertThat(findMetricNames(cluster.sendGet(leader, "/metrics").body()))
              .containsAll(usedNames);
        });
    String metrics = cluster.sendGet(leader, "/metrics").body();
    assertThat(metrics).doesNotContain(MonitoredCluster.EVENT_ID);
    assertThat(Files.readString(Path.of("../docs/operations/monitoring.md")))
        .contains(
            Pattern.compile("# TYPE sunlog_(\\w+)")
                .matcher(metrics)
                .results()
                .map(match -> "`" + match.group(1) + "`")
                .toList());
    runPromtool(metrics, "check", "metrics");
  }

  @Test
  void promtoolAcceptsTheRulesAndTheGrafanaQueries() throws Exception {
    runPromtool("", "check", "config", "--syntax-only", "prometheus.yml");
    runPromtool("", "test", "rules", "alerts_test.yml");
    assertThat(Files.readString(DEPLOYMENT.resolve("alerts_test.yml")))
        .contains(
            Pattern.compile("alert: (\\w+)")
                .matcher(Files.readString(DEPLOYMENT.resolve("alerts.yml")))
                .results()
                .map(match -> "alertname: " + match.group(1))
                .toList());

    ObjectMapper mapper = new ObjectMapper();
    List<String> queries =
        mapper
            .readTree(DEPLOYMENT.resolve("grafana-dashboard.json").toFile())
            .findValuesAsText("expr");
    assertThat(queries).isNotEmpty();
    var rules =
        queries.stream()
            .map(
                query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
            .toList();
    Path rulesFile = directory.resolve("queries.json");
    mapper.writeValue(
        rulesFile.toFile(), Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));
    runPromtool("", "check", "rules", "--lint=none", rulesFile.toString());
  }

  @Test
  void malformedResourceRequestsAreRefused() throws Exception {
    cluster.startReplica(0);
    assertThat(cluster.getJson(0, "/v1/dashboard?after=x").get("message").asText())
        .contains("after must be an integer");
    assertThat(cluster.sendGet(0, "/assets/../Monitoring.class").statusCode()).isEqualTo(404);
  }

  /** Requires that all interfaces of replica 0 agree. A null {@code reason} means ready. */
  private void assertReadiness(String reason) throws Exception {
    boolean ready = reason == null;
    assertThat(cluster.sendGet(0, "/livez").statusCode()).isEqualTo(200);
    assertThat(cluster.sendGet(0, "/readyz").statusCode()).isEqualTo(ready ? 200 : 503);
    assertThat(cluster.getJson(0, "/readyz").path("reason").textValue()).isEqualTo(reason);
    JsonNode status = cluster.getJson(0, "/v1/status");
    assertThat(status.get("ready").asBoolean()).isEqualTo(ready);
    assertThat(status.get("not_ready_reason").textValue()).isEqualTo(reason);
    assertThat(cluster.sumSeries(0, "sunlog_ready", "")).isEqualTo(ready ? 1 : 0);
    int port = cluster.configurations.getFirst().grpcAddress().getPort();
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress("localhost", port, InsecureChannelCredentials.create())
            .build();
    try {
      assertThat(
              HealthGrpc.newBlockingStub(channel)
                  .check(HealthCheckRequest.getDefaultInstance())
                  .getStatus())
          .isEqualTo(ready ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
    } finally {
      channel.shutdownNow();
    }
  }

  private void assertRestartSafety(int toleratedFailures, Boolean... expected) throws Exception {
    JsonNode status = cluster.getJson(0, "/v1/status");
    assertThat(status.get("failures_tolerated").asInt()).isEqualTo(toleratedFailures);
    assertThat(
            List.of(
                status.get("restart_safe").asBoolean(),
                status.at("/peers/0/restart_safe").asBoolean(),
                status.at("/peers/1/restart_safe").asBoolean()))
        .containsExactly(expected);
  }

  private static List<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }

  private static void runPromtool(String input, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(ExternalPrograms.findProgram("promtool").toString());
    Process process =
        new ProcessBuilder(command)
            .directory(DEPLOYMENT.toFile())
            .redirectErrorStream(true)
            .start();
    try (var output = process.getOutputStream()) {
      output.write(input.getBytes(StandardCharsets.UTF_8));
    }
    String report = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(report).isZero();
  }

  private void assertReadStrategy(String expected) throws Exception {
    long requestNanos = System.nanoTime();
    JsonNode status = cluster.getJson(0, "/v1/status");
    assertThat(status.at("/read_strategies/region-0").asText()).isEqualTo(expected);
    Thread.sleep(status.path("clock_min_age_ms").asLong());
    String url =
        "/v1/events?clock_token=%s&clock_elapsed_ms=%d"
            .formatted(
                status.path("clock_token").asText(),
                Math.ceilDiv(System.nanoTime() - requestNanos, 1_000_000));
    assertThat(cluster.getJson(0, url).path("read_strategy").asText()).isEqualTo(expected);
  }
}
