package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.client.security.Credentials;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.Addresses;
import io.sunlog.server.GatewayConfiguration;
import io.sunlog.server.SunlogGateway;
import io.sunlog.server.security.TokenFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a gateway from the files of {@code sunlog init}. */
@Timeout(120)
class SecuredGatewayTest {
  private static final ByteString RECORD = ByteString.copyFromUtf8("record");

  @TempDir Path directory;

  @Test
  void requiresTheRoleOfBothTheCallerAndTheGateway() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      int port = LoopbackAddresses.findUnusedAddresses(3).getFirst().getPort();
      deployment.writeFiles("gateways: {a-gateway-1: \"127.0.0.1:" + port + "\"}\n");
      deployment.startServer(0);
      GatewayConfiguration configuration =
          GatewayConfiguration.load(
              deployment.output.resolve("gateways/a-gateway-1/sunlog.yaml"), /* insecure= */ false);
      try (SunlogGateway _ = new SunlogGateway(configuration);
          SunlogClient admin =
              connectClient(configuration, Transport.STREAM, deployment.readCredentials("admin"))) {
        assertThat(admin.waitUntilReady(Duration.ofSeconds(60))).isTrue();
        assertThat(admin.getInventory().appendRecord(RECORD)).isInstanceOf(Result.Ok.class);
        assertThat(
                admin
                    .getAdmin()
                    .setPolicy(SetPolicyRequest.newBuilder().setPaused(true).build())
                    .get()
                    .toString())
            .contains("forbidden", "the token gateway has the role write");

        for (Transport transport : Transport.values()) {
          try (SunlogClient reader =
              connectClient(configuration, transport, deployment.readCredentials("read"))) {
            assertThat(reader.getInventory().listEvents(ListEventsRequest.getDefaultInstance()))
                .isInstanceOf(Result.Ok.class);
            assertThat(reader.getInventory().appendRecord(RECORD).toString())
                .contains("forbidden", "the token read has the role read");
          }
        }
      }
    }
  }

  @Test
  void rotationReplacesTheGatewaysToken() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      String document = "gateways: {a-gateway-1: \"gw.example.org:7000\"}\ntokens: {%s}\n";
      Path tokenFile = deployment.output.resolve("gateways/a-gateway-1/gateway.token");
      deployment.writeFiles(document.formatted("gateway: {role: write}"));
      String oldToken = Files.readString(tokenFile).strip();

      deployment.writeFiles(document.formatted("gateway: {role: write}, gateway-2: {role: write}"));
      assertThat(tokenFile).hasSameTextualContentAs(deployment.getTokenFile("gateway-2"));

      deployment.writeFiles(document.formatted("gateway-2: {role: write}"));
      assertThat(TokenFile.readGrants(deployment.getReplicaFile(0, "tokens.yaml")))
          .hasSize(1)
          .doesNotContainKey(TokenFile.computeDigest(oldToken));
    }
  }

  @Test
  void refusesAGatewayWithTheIdOfAReplica() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      String document = deployment.formatDocument() + "gateways: {a-1: \"gw.example.org:7000\"}\n";

      assertThat(deployment.executeInit(document).error()).contains("REGION-gateway-N");
    }
  }

  private static SunlogClient connectClient(
      GatewayConfiguration gateway, Transport transport, Credentials credentials) {
    String address =
        Addresses.formatAddress(
            transport == Transport.HTTP ? gateway.httpAddress() : gateway.grpcAddress());
    return SunlogClient.connect(
        new ClientOptions(List.of(address)).setTransport(transport).setCredentials(credentials));
  }
}
