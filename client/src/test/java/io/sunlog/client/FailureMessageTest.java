package io.sunlog.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureMessageTest extends ClientFixture {
  @ParameterizedTest
  @CsvSource({"STREAM, gRPC port", "HTTP, HTTP port"})
  void wrongProtocolNamesTheExpectedPort(Transport transport, String expected) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        SunlogClient client =
            SunlogClient.connect(
                new ClientOptions(List.of("127.0.0.1:" + server.getLocalPort()))
                    .setTransport(transport))) {
      new Thread(() -> answerInAnotherProtocol(server)).start();

      var status = client.getAdmin().getStatus(client.getEndpoints().get(0)).get();

      assertThat(status.response().getMessage()).contains(expected);
    }
  }

  @Test
  void timeoutSaysThatNoReplicaIsReady() throws Exception {
    FakeReplica replica = startReplica("r", 0);
    SunlogClient client = connectClient(createOptions().setTimeout(Duration.ofSeconds(1)));
    replica.ready = false;
    waitUntil(
        () -> client.getReachableReplicas().stream().anyMatch(view -> !view.status().getReady()));

    assertThat(client.getInventory().openEvent("e").response().getMessage())
        .contains("no replica is ready", replica.getAddress());
  }

  private static void answerInAnotherProtocol(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write("another protocol\r\n\r\n".getBytes(US_ASCII));
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException expected) {
        // The client reset the connection, or the test closed the server.
      }
    }
  }
}
