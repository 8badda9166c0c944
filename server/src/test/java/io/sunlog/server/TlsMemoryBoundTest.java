package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests that the TLS engine's incomplete input counts toward the client memory budget. */
@Timeout(120)
class TlsMemoryBoundTest {
  private static final int RECORD_BYTES = 16_000;

  /** One complete record with the start of a longer ClientHello. */
  private static final byte[] INCOMPLETE_HELLO =
      ByteBuffer.allocate(5 + RECORD_BYTES)
          .put(new byte[] {22, 3, 1})
          .putShort((short) RECORD_BYTES)
          .putInt((1 << 24) | (RECORD_BYTES + 100))
          .array();

  private final List<Socket> sockets = new ArrayList<>();
  private AdapterFixture fixture;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws Exception {
    ServerConfiguration plain = TestConfigurations.createCluster(directory, 1).getFirst();
    Instant expiry = Instant.now().plus(Duration.ofDays(1));
    fixture =
        new AdapterFixture(TestConfigurations.addSecurity(plain, directory, expiry, "token"), 1000);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    fixture.closeResources();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incompleteHandshakesBeyondTheBudgetAreClosed(boolean grpc) throws Exception {
    long reservedBytes = reserveHalfOfBudget();
    for (int count = 0; count < 200; count++) {
      connectSocket(grpc).getOutputStream().write(INCOMPLETE_HELLO);
    }
    await().until(() -> fixture.memory.getUsedBytes() > reservedBytes + 200L * 2 * RECORD_BYTES);

    // This is less than the stall timeout.
    reclaimMemoryAfter(Duration.ofSeconds(1));

    await().until(() -> sockets.stream().anyMatch(TlsMemoryBoundTest::isClosedByServer));
    await()
        .untilAsserted(
            () -> {
              reclaimMemoryAfter(Duration.ofSeconds(2));
              assertThat(fixture.memory.getUsedBytes()).isEqualTo(reservedBytes);
            });
  }

  @Test
  void singleHandshakeIsClosedOnlyAfterTheStallTimeout() throws Exception {
    long reservedBytes = reserveHalfOfBudget();
    connectSocket(false).getOutputStream().write(INCOMPLETE_HELLO);
    await().until(() -> fixture.memory.getUsedBytes() > reservedBytes);

    reclaimMemoryAfter(Duration.ofSeconds(1));
    assertThat(fixture.memory.getUsedBytes()).isGreaterThan(reservedBytes);
    reclaimMemoryAfter(Duration.ofSeconds(1));
    assertThat(fixture.memory.getUsedBytes()).isEqualTo(reservedBytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incompleteRecordAfterTheHandshakeIsCharged(boolean grpc) throws Exception {
    Socket socket = connectSocket(grpc);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    var tlsSocket = (SSLSocket) context.getSocketFactory().createSocket(socket, null, 0, false);
    SSLParameters parameters = tlsSocket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {grpc ? "h2" : "http/1.1"});
    tlsSocket.setSSLParameters(parameters);
    tlsSocket.startHandshake();
    await().until(() -> fixture.memory.getUsedBytes() == 0);

    for (int headerByte : new int[] {23, 3, 3, RECORD_BYTES >> 8, RECORD_BYTES}) {
      socket.getOutputStream().write(headerByte);
    }

    await().until(() -> fixture.memory.getUsedBytes() == RECORD_BYTES);
    socket.close();
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  @Test
  void completeRecordsAreNotCharged() throws Exception {
    RawHttpClient client = fixture.connectHttp();

    client.sendText(RawHttpClient.formatRequest("GET", "/livez", "x".repeat(200_000)));

    assertThat(client.readAnswer().status()).isEqualTo(200);
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  private long reserveHalfOfBudget() {
    long sizeBytes = fixture.memory.getLimitBytes() / 2 + 1;
    // Each account is too small to be closed as idle.
    for (long remainingBytes = sizeBytes; remainingBytes > 0; remainingBytes -= 4096) {
      var account = fixture.memory.openAccount(() -> true, () -> {});
      account.createProcessingCharge().setBytes(Math.min(remainingBytes, 4096));
    }
    return sizeBytes;
  }

  private void reclaimMemoryAfter(Duration delay) {
    fixture.waitForQueuedTasks();
    fixture.clockNanos.addAndGet(delay.toNanos());
    var _ = fixture.memory.openAccount(() -> true, () -> {}).getAvailableBytes();
  }

  private Socket connectSocket(boolean grpc) throws IOException {
    InetSocketAddress address =
        grpc ? fixture.configuration.grpcAddress() : fixture.configuration.httpAddress();
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    socket.connect(address);
    return socket;
  }

  private static boolean isClosedByServer(Socket socket) {
    try {
      socket.setSoTimeout(1);
      return socket.getInputStream().read() < 0;
    } catch (IOException failure) {
      return !(failure instanceof SocketTimeoutException);
    }
  }
}
