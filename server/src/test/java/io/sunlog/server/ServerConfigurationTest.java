package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.storage.FeedRetention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerConfigurationTest {
  private static final String DOCUMENT =
      """
      # A comment.
      cluster_id: test
      replica_id: b-1
      data_directory: data
      listen: {peer: "127.0.0.1:7000", grpc: "127.0.0.1:7001", http: "127.0.0.1:7002"}
      replicas:
        - {id: a-1, region: a, peer: "[::1]:7010"}
        - {id: b-1, region: b, peer: "127.0.0.1:7000"}
        - {id: b-2, region: b, peer: "127.0.0.1:7020"}
      settings: {controller: false, leader: b, replication_quorum: "2", read_strategy: quorum, log_retention: "1h, 3MiB"}
      """;

  @TempDir Path directory;

  @Test
  void loadsAFileWithAByteOrderMarkAndCrlf() throws IOException {
    NodeConfiguration node = loadDocument("\uFEFF" + DOCUMENT.replace("\n", "\r\n")).node();
    assertThat(node.self()).isEqualTo(1);
    assertThat(node.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(node.peerAddresses().getFirst().getHostString()).isEqualTo("::1");
    assertThat(node.policy())
        .isEqualTo(new TuningPolicy(false, 0b110, 2, ReadStrategy.QUORUM, false, true));
    assertThat(node.feedRetention()).isEqualTo(new FeedRetention(3 << 20, 1, Duration.ofHours(1)));
  }

  @Test
  void leasePinWithoutTheLeasesSettingLoadsAndUsesNoLease() throws IOException {
    TuningPolicy policy =
        loadDocument(DOCUMENT.replace("strategy: quorum", "strategy: lease")).node().policy();

    assertThat(policy.allowsStrategy(ReadStrategy.LEASE)).isFalse();
    assertThat(policy.allowsStrategy(ReadStrategy.LEADER)).isTrue();
    assertRefused("strategy: quorum", "strategy: lease, leases: false", "while leases is false");
  }

  @Test
  void reloadRefusesFileWithWhichThisReplicaCannotRestart() throws IOException {
    ServerConfiguration running = loadDocument(DOCUMENT);
    Path file = directory.resolve("changed.yaml");
    Files.writeString(file, DOCUMENT.replace(":7020", ":7120"));
    assertThat(running.readPeerAddresses(file).getLast().getPort()).isEqualTo(7120);

    for (var edit :
        Map.of(
                "cluster_id: test",
                "cluster_id: staging",
                "replica_id: b-1",
                "replica_id: b-2",
                "leader: b",
                "leader: mars",
                "grpc: \"127.0.0.1",
                "grpc: \"0.0.0.0")
            .entrySet()) {
      Files.writeString(file, DOCUMENT.replace(edit.getKey(), edit.getValue()));
      assertThatThrownBy(() -> running.readPeerAddresses(file))
          .hasMessageContaining(edit.getKey().substring(0, edit.getKey().indexOf(':')));
    }
  }

  @Test
  void quorumBelowItsMinimumIsRefused() {
    List<Membership.Member> replicas =
        IntStream.range(0, 9).mapToObj(index -> new Membership.Member("a-" + index, "a")).toList();

    assertThatThrownBy(
            () ->
                Settings.parse(
                    Map.of("replication_quorum", "3", "min_replication_quorum", "4"), replicas))
        .hasMessageContaining("while min_replication_quorum is 4");
  }

  @Test
  void leasesHasThreeValues() throws IOException {
    for (var mode :
        Map.of(
                "true",
                LeaseMode.WITH_CLOCK_TOKEN,
                "false",
                LeaseMode.NEVER,
                "always",
                LeaseMode.ALWAYS)
            .entrySet()) {
      String document = DOCUMENT.replace("controller: false", "leases: " + mode.getKey());
      assertThat(loadDocument(document).node().policy().leaseMode()).isEqualTo(mode.getValue());
    }
    assertRefused("controller: false", "leases: never", "true, false, always", "never");
    assertRefused("controller: false", "regional_leases: always", "true, false, but");
  }

  @Test
  void retentionWithoutASizeIsBoundedByAShareOfTheVolume() throws IOException {
    assertThat(loadDocument(DOCUMENT.replace("1h, 3MiB", "90d")).node().feedRetention())
        .isEqualTo(new FeedRetention(Long.MAX_VALUE, 0.5, Duration.ofDays(90)));
    String shared = DOCUMENT.replace("1h, 3MiB", "75%") + "replicas_per_volume: 3";
    assertThat(loadDocument(shared).node().feedRetention())
        .isEqualTo(new FeedRetention(Long.MAX_VALUE, 0.25, Duration.ofDays(7)));
    assertRefused("3MiB", "101%", ":10: settings.log_retention", "101%");
    assertRefused("# A comment.", "replicas_per_volume: 0", ":1: replicas_per_volume");
  }

  @Test
  void errorsNameTheLineTheKeyAndTheValue() {
    assertRefused("replica_id: b-1", "replica_id: c-1", ":3: replica_id", "c-1");
    assertRefused("data_directory", "data_dir", ":4: data_dir: unknown key");
    assertRefused(":7001", ":70001", ":5: listen.grpc", "70001");
    assertRefused("region: a, ", "", ":7: replicas[0]", "region is missing");
    assertRefused("id: b-2", "id: [b-2]", ":9: replicas[2].id", "found a list");
    assertRefused("id: b-2", "id: a-1", ":6: replicas", "a-1 is listed twice");
    assertRefused("\"2\"", "3", ":10: settings.replication_quorum", "auto, 2", "\"3\"");
    assertRefused(
        "leader: b",
        "min_replication_quorum: 4",
        ":10: settings.min_replication_quorum",
        "auto, 2",
        "\"4\"");
    assertRefused("leader: b", "leader: mars", ":10: settings.leader", "mars");
    assertRefused("controller", "controler", ":10: settings.controler", "unknown setting");
    assertRefused("3MiB", "3 bytes", ":10: settings.log_retention", "3 bytes");
    assertRefused("# A comment.", "cluster_id: other", ":2: cluster_id: duplicate key");
    assertRefused("replicas:", "replicas: [", ":7: invalid YAML");
    assertRefused("replica_id: ", "replica_id:\u00A0", ":4: invalid YAML", "no-break space");
    assertRefused(DOCUMENT, "", "the file is empty");
  }

  @Test
  void listeningBeyondLoopbackNeedsSecurityOrTheInsecureFlag() throws IOException {
    assertRefused(
        "peer: \"127.0.0.1:7000\", g",
        "peer: \"0.0.0.0:7000\", g",
        ":5: listen.peer",
        "--insecure");
    assertRefused("127.0.0.1:7001", "[::]:7001", ":5: listen.grpc", "--insecure");
    assertRefused("127.0.0.1:7002", "0.0.0.0:7002", ":5: listen.http", "--insecure");
    ServerConfiguration insecure =
        ServerConfiguration.load(directory.resolve("replica.yaml"), true);
    assertThat(insecure.httpAddress().getAddress().isAnyLocalAddress()).isTrue();
    assertRefused("# A comment.", "security: {}", ":1: security: the key ca_file is missing");
    assertRefused("# A comment.", "security: {ca_file: absent}", ":1: security.ca_file", "absent");
  }

  private void assertRefused(String original, String replacement, String... expectedParts) {
    assertThatThrownBy(() -> loadDocument(DOCUMENT.replace(original, replacement)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("replica.yaml")
        .hasMessageContainingAll(expectedParts);
  }

  private ServerConfiguration loadDocument(String text) throws IOException {
    return ServerConfiguration.load(Files.writeString(directory.resolve("replica.yaml"), text));
  }
}
