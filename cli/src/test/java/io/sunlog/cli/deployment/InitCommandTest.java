package io.sunlog.cli.deployment;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.node.tls.TlsContexts;
import io.sunlog.server.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  private static final String DOCUMENT =
      """
      cluster_id: "tickets, #1"
      addresses:
        a-1: a.example:7000
        a-2: "[fd00::2]:7000"
      client_names: [tickets.example]
      settings: {controller: false}
      """;

  private TestDeployment deployment;

  @BeforeEach
  void createDeployment(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory, 2);
  }

  @Test
  void writesPrivateFilesThatEachReplicaLoads() throws Exception {
    var execution = deployment.executeInit("\uFEFF" + DOCUMENT.replace("\n", " # comment\r\n"));

    assertThat(execution.error()).isEmpty();
    ServerConfiguration configuration = deployment.loadConfiguration(0);
    assertThat(configuration.node().clusterId()).isEqualTo("tickets, #1");
    assertThat(configuration.node().peerAddresses().get(1).getHostString()).isEqualTo("fd00::2");
    assertThat(configuration.httpAddress().getPort()).isEqualTo(7002);
    assertThat(
            configuration
                .node()
                .tls()
                .getContexts()
                .getCertificate()
                .getSubjectAlternativeNames()
                .toString())
        .contains("a.example", "tickets.example")
        .doesNotContain("fd00");
    assertThat(deployment.loadConfiguration(1).node().self()).isEqualTo(1);
    String token = Files.readString(deployment.getTokenFile("admin")).strip();
    assertThat(execution.output()).doesNotContain(token);
    assertThat(Files.readString(deployment.getReplicaFile(0, "tokens.yaml"))).doesNotContain(token);
    try (Stream<Path> paths = Files.walk(deployment.output)) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as(path.toString())
            .isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------");
      }
    }
  }

  @Test
  void aLaterRunRenewsTheCertificatesAndKeepsTheTokens() throws IOException {
    deployment.writeFiles("");
    String authority = Files.readString(deployment.getCaFile());
    String tokens = Files.readString(deployment.getReplicaFile(0, "tokens.yaml"));
    ReplicaTls tls = deployment.loadConfiguration(0).node().tls();
    Files.delete(deployment.getTokenFile("write"));

    deployment.writeFiles("");

    assertThat(tls.reloadFiles()).isTrue();
    assertThat(deployment.getCaFile()).hasContent(authority);
    assertThat(deployment.getReplicaFile(0, "tokens.yaml")).hasContent(tokens);
    assertRefused("cluster_id", "cluster_id", "belongs to the cluster 'test'");
    assertThat(deployment.executeInit(deployment.formatDocument(), "--rotate-ca", "finish").error())
        .contains("is trust, not finish");
  }

  @Test
  void interruptedRotationStepIsCompletedByItsRepetition() throws IOException {
    deployment.writeFiles("");
    String document = deployment.formatDocument();
    String oldAuthority = Files.readString(deployment.getCaFile());
    Path caFile = deployment.getReplicaFile(1, "ca.crt");
    List<String> steps = List.of("trust", "switch", "finish");

    for (int index = 0; index < steps.size(); index++) {
      // A file cannot replace a directory, so the step fails after it has begun.
      Files.delete(caFile);
      Files.createDirectory(caFile);
      assertThat(deployment.executeInit(document, "--rotate-ca", steps.get(index)).exitCode())
          .isOne();
      Files.delete(caFile);

      assertThat(
              deployment.executeInit(document, "--rotate-ca", steps.get((index + 1) % 3)).error())
          .contains(steps.get(index) + " was interrupted");
      assertThat(deployment.executeInit(document, "--rotate-ca", steps.get(index)).error())
          .isEmpty();
    }

    assertThat(Files.readString(caFile))
        .doesNotContain(oldAuthority)
        .containsOnlyOnce("BEGIN CERTIFICATE");
    assertThat(deployment.loadConfiguration(1).node().tls()).isNotNull();
  }

  @Test
  void aLaterRunRefusesAChangedOrReorderedReplicaSet() throws IOException {
    String document = "cluster_id: test\naddresses: {a-1: 'a:7000', b-1: 'b:7000'}";
    Path topologyFile = deployment.output.resolveSibling("topology.yaml");
    String roundTrips = "\nrtt_ms: {a: {b: 10}}";
    Files.writeString(topologyFile, "regions: {a: 1, b: 1}" + roundTrips);
    assertThat(deployment.executeInit(document).error()).isEmpty();
    String key = Files.readString(deployment.getReplicaFile(0, "replica.key"));

    Files.writeString(topologyFile, "regions: {b: 1, a: 1}" + roundTrips);
    assertThat(deployment.executeInit(document).error())
        .contains("has the replicas [b-1, a-1]", "written for [a-1, b-1]");
    Files.writeString(topologyFile, "regions: {a: 1}");
    assertThat(deployment.executeInit(document.replace(", b-1: 'b:7000'", "")).error())
        .contains("has the replicas [a-1]", "written for [a-1, b-1]");
    assertThat(deployment.getReplicaFile(0, "replica.key")).hasContent(key);
  }

  @Test
  void errorsNameTheFileTheLineAndTheKey() throws IOException {
    assertRefused("client_names", "client_name", "deployment.yaml:5: client_name: unknown key");
    assertRefused("a-2", "a-3", "deployment.yaml:4: addresses.a-3: unknown key");
    assertRefused(
        "  a-1: a.example:7000\n", "", "deployment.yaml:2: addresses: the key a-1 is missing");
    assertRefused(
        "a.example:7000", "a.example", "deployment.yaml:3: addresses.a-1: expected HOST:PORT");
    assertRefused("a.example", "0.0.0.0", "deployment.yaml:3: addresses.a-1: expected a host name");
    assertRefused("[fd00::2]:7000", "a.example:7002", ":4: addresses.a-2: its three ports overlap");
    assertRefused("false", "never", "deployment.yaml:6: settings.controller");
    assertRefused(
        "settings: {controller: false}", "tokens: {a: {role: root}}", ":6: tokens.a.role");
    assertRefused("settings: {controller: false}", "tokens: {../a: {role: read}}", "token's name");
    assertThat(deployment.output).doesNotExist();
    Files.writeString(Files.createDirectory(deployment.output).resolve("notes"), "");
    assertRefused("cluster_id", "cluster_id", "is not empty");
  }

  @Test
  void aReplicaRefusesInvalidFilesAndKeepsItsFormerCredentials() throws IOException {
    deployment.writeFiles("");
    ServerConfiguration configuration = deployment.loadConfiguration(0);
    ReplicaTls tls = configuration.node().tls();
    TlsContexts contexts = tls.getContexts();
    deployment.writeFiles("");
    Path keyFile = deployment.getReplicaFile(0, "replica.key");

    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(tls::reloadFiles).hasMessageContaining("chmod 600");
    Files.copy(deployment.getReplicaFile(1, "replica.key"), keyFile, REPLACE_EXISTING);
    assertThatThrownBy(tls::reloadFiles).hasMessageContaining("replica.key: not the key of");
    Files.copy(
        deployment.getReplicaFile(1, "replica.crt"),
        deployment.getReplicaFile(0, "replica.crt"),
        REPLACE_EXISTING);
    assertThatThrownBy(tls::reloadFiles).hasMessageContaining("replica/a-2], expected");
    assertThat(tls.getContexts()).isSameAs(contexts);

    String token = Files.readString(deployment.getTokenFile("admin")).strip();
    Files.writeString(
        configuration.tokens().getFile(),
        "version: 1\ntokens: {a: {role: read, sha256: " + token + "}}");
    assertThatThrownBy(configuration.tokens()::reloadFile)
        .hasMessageContaining("tokens.yaml:2: tokens.a.sha256")
        .hasMessageNotContaining(token);
    assertThat(configuration.getClientSecurity().authenticateCaller("Bearer " + token).isRevoked())
        .isFalse();
  }

  private void assertRefused(String original, String replacement, String expectedError)
      throws IOException {
    var execution = deployment.executeInit(DOCUMENT.replace(original, replacement));
    assertThat(execution.exitCode()).isEqualTo(1);
    assertThat(execution.error()).contains(expectedError);
  }
}
