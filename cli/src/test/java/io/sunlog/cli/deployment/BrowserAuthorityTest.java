package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.node.tls.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrowserAuthorityTest {
  private static final String DOCUMENT =
      """
      cluster_id: tickets
      addresses: {a-1: "a.example:7000", a-2: "192.0.2.2:7000"}
      client_names: [tickets.example]
      """;

  @TempDir Path directory;
  private TestDeployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = new TestDeployment(directory, 2);
    deployment.executeInit(DOCUMENT);
  }

  @Test
  void acceptsEachReplicaAlsoAfterItHasMoved() throws Exception {
    validateCertificate(deployment.getReplicaFile(0, "replica.crt"));
    validateCertificate(deployment.getReplicaFile(1, "replica.crt"));

    deployment.executeInit(DOCUMENT.replace("192.0.2.2", "[fd00::2]"));

    validateCertificate(deployment.getReplicaFile(1, "replica.crt"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bank.example", "192.0.2.3", "fd00::3"})
  void refusesAnotherHostThatTheAuthorityHasSigned(String host) throws Exception {
    String certificate =
        KeyCertificate.readFile(deployment.output.resolve("authority/current.pem"))
            .issueReplicaCertificate("a-1", List.of(host), Duration.ofDays(1))
            .formatCertificate();
    Path file = Files.writeString(directory.resolve("other.crt"), certificate);

    assertThatThrownBy(() -> validateCertificate(file)).hasMessageContaining("name constraints");
  }

  /** Unlike a browser, the JDK applies an anchor's constraints only if it is also in the path. */
  private void validateCertificate(Path file) throws Exception {
    X509Certificate authority =
        PemFiles.readCertificates(deployment.getCaFile().resolveSibling("browser-ca.crt"))
            .getFirst();
    PKIXParameters parameters = new PKIXParameters(Set.of(new TrustAnchor(authority, null)));
    parameters.setRevocationEnabled(false);
    List<X509Certificate> path = List.of(PemFiles.readCertificates(file).getFirst(), authority);
    CertPathValidator.getInstance("PKIX")
        .validate(CertificateFactory.getInstance("X.509").generateCertPath(path), parameters);
  }
}
