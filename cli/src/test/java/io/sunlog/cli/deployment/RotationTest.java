package io.sunlog.cli.deployment;

import static io.sunlog.cli.deployment.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.client.security.Credentials;
import io.sunlog.node.tls.PemFiles;
import io.sunlog.server.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes the files of running replicas. */
@Timeout(120)
class RotationTest {
  @TempDir Path directory;

  @Test
  void aRemovedTokenLosesItsOpenStreamsAndAClientFollowsItsTokenFile() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      deployment.writeFiles("tokens: {first: {role: write}, second: {role: write}}");
      deployment.startServer(0);
      Path tokenFile = Files.copy(deployment.getTokenFile("first"), directory.resolve("token"));
      Credentials rotating = Credentials.readFiles(deployment.getCaFile(), tokenFile);
      SunlogClient rotatingClient = deployment.connectClient(0, Transport.STREAM, rotating);
      SunlogClient revokedClient =
          deployment.connectClient(
              0,
              Transport.STREAM,
              Credentials.createWithToken(deployment.getCaFile(), Files.readString(tokenFile)));
      assertWriteSucceeds(rotatingClient);
      assertWriteSucceeds(revokedClient);
      try (ChangeFeed feed = revokedClient.openChangeFeed(1)) {
        assertThat(feed.pollEntries(Duration.ofSeconds(30))).isNotEmpty();
        String secondToken = Files.readString(deployment.getTokenFile("second")).strip();
        Files.writeString(tokenFile, "\uFEFF" + secondToken + "\r\n");
        waitUntil(() -> rotating.getAuthorization().endsWith(secondToken));

        deployment.writeFiles("tokens: {second: {role: write}}");

        waitUntil(
            () -> {
              assertWriteSucceeds(rotatingClient);
              return listEvents(revokedClient).response().getReason().equals("unauthenticated");
            });
        assertWriteSucceeds(rotatingClient);
        assertThatThrownBy(
                () -> waitUntil(() -> feed.pollEntries(Duration.ofSeconds(1)).size() < 0))
            .hasMessageContaining("unauthenticated");
      }
    }
  }

  @Test
  void theAuthorityIsReplacedAndAReplicaMovesWhileTheOthersRun() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 3)) {
      deployment.writeFiles("");
      List<ServerConfiguration> configurations = new ArrayList<>();
      for (int replica = 0; replica < 3; replica++) {
        configurations.add(deployment.startServer(replica));
      }
      Path oldCaFile = Files.copy(deployment.getCaFile(), directory.resolve("old-ca.crt"));
      SunlogClient client =
          deployment.connectClient(0, Transport.STREAM, deployment.readCredentials("write"));
      assertWriteSucceeds(client);

      for (String step : List.of("trust", "switch", "finish")) {
        deployment.writeFiles("", "--rotate-ca", step);
        for (ServerConfiguration configuration : configurations) {
          waitUntil(() -> usesItsCertificateFile(configuration));
        }
        assertWriteSucceeds(client);
      }

      Credentials outdated = Credentials.readFiles(oldCaFile, deployment.getTokenFile("read"));
      for (Transport transport : List.of(Transport.STREAM, Transport.HTTP)) {
        assertThat(
                listEvents(deployment.connectClient(0, transport, outdated)).response().getReason())
            .isEqualTo("untrusted_certificate");
        assertWriteSucceeds(
            deployment.connectClient(0, transport, deployment.readCredentials("write")));
      }

      deployment.stopServer(2);
      deployment.assignNewPorts(2);
      deployment.writeFiles("");
      deployment.startServer(2);

      // The result of a write reaches its gateway only over a connection that the leader opened.
      assertWriteSucceeds(
          deployment.connectClient(2, Transport.STREAM, deployment.readCredentials("write")));
    }
  }

  private static boolean usesItsCertificateFile(ServerConfiguration configuration)
      throws IOException {
    var tls = configuration.node().tls();
    return PemFiles.readCertificates(tls.getFiles().certificateFile())
        .contains(tls.getContexts().getCertificate());
  }

  private static Result<?> listEvents(SunlogClient client) {
    return client.getInventory().listEvents(ListEventsRequest.getDefaultInstance());
  }

  private static void assertWriteSucceeds(SunlogClient client) {
    assertThat(client.getInventory().appendRecord(ByteString.copyFromUtf8("record")))
        .isInstanceOf(Result.Ok.class);
  }
}
