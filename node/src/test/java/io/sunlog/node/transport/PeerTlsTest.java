package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.node.tls.CertificateIdentity;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.node.tls.TlsFiles;
import io.sunlog.node.transport.TransportFixture.Endpoint;
import io.sunlog.node.transport.TransportFixture.RawSocket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Connects replica a, which has valid credentials, with a replica b that may not. */
final class PeerTlsTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final Message MESSAGE =
      new Message.Fetch(new TransferObject.CommittedLog(0), 0, 1, 1, 0);

  @TempDir Path directory;
  private X509Bundle authority;
  private X509Bundle otherAuthority;
  private TransportFixture fixture;

  @BeforeEach
  void createAuthorities() throws Exception {
    fixture = new TransportFixture();
    authority = createAuthority("own");
    otherAuthority = createAuthority("other");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void refusesTheCertificateOfAnotherReplica() throws Exception {
    assertRefused(createTls("cluster", "c", authority, authority), "replica/c], expected");
  }

  @Test
  void refusesTheCertificateOfAnotherClusterWithTheSameAuthority() throws Exception {
    assertRefused(createTls("other", "b", authority, authority), "other/replica/b], expected");
  }

  @Test
  void refusesTheCertificateOfAnotherAuthority() throws Exception {
    assertRefused(
        createTls("cluster", "b", otherAuthority, authority, otherAuthority), "TLS handshake");
  }

  @Test
  void refusesAPeerWithoutTls() throws Exception {
    assertRefused(null, "TLS handshake");
  }

  @Test
  void disconnectsAPeerWhoseAuthorityIsNoLongerTrusted() throws Exception {
    ReplicaTls tls = createTls("cluster", "a", authority, authority, otherAuthority);
    Endpoint endpointA = startEndpoint(A, tls);
    Endpoint endpointB =
        startEndpoint(B, createTls("cluster", "b", otherAuthority, authority, otherAuthority));
    fixture.waitUntil(
        () -> {
          exchangeMessages(endpointA, endpointB);
          return !endpointA.deliveries.isEmpty() && !endpointB.deliveries.isEmpty();
        });

    Files.writeString(tls.getFiles().caFile(), authority.getCertificatePEM());
    assertThat(tls.reloadFiles()).isTrue();
    fixture.stepClock(Duration.ofMillis(10));
    endpointA.deliveries.clear();

    fixture.waitUntil(
        () -> {
          exchangeMessages(endpointA, endpointB);
          return hasWarning(endpointA, "from", "TLS handshake");
        });
    assertThat(endpointA.hasWarning("no longer trusted")).isTrue();
    assertThat(endpointA.deliveries).isEmpty();
  }

  @Test
  void answersABurstOfHandshakesOverSeveralTicks() throws Exception {
    startEndpoint(A, createTls("cluster", "a", authority, authority));
    List<RawSocket> sockets = Stream.generate(() -> fixture.connectRawSocket(A)).limit(64).toList();
    ByteBuffer hello = createClientHello();

    sockets.forEach(socket -> socket.sendBytes(Unpooled.copiedBuffer(hello)));
    fixture.waitUntil(() -> countAnswers(sockets) > 0);
    fixture.advanceClock(Duration.ofMillis(30));

    assertThat(countAnswers(sockets)).as("handshakes in 4 ticks").isLessThanOrEqualTo(32);
    fixture.advanceClock(Duration.ofMillis(100));
    fixture.waitUntil(() -> countAnswers(sockets) == sockets.size());
    assertThat(sockets).noneMatch(RawSocket::isClosed);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void handshakeOfAnotherHostOvertakesAFlood() throws Exception {
    startEndpoint(A, createTls("cluster", "a", authority, authority));
    List<RawSocket> flood = Stream.generate(() -> fixture.connectRawSocket(A)).limit(120).toList();
    RawSocket otherSocket = fixture.connectRawSocketFromOtherHost(A);
    ByteBuffer hello = createClientHello();
    flood.forEach(socket -> socket.sendBytes(Unpooled.copiedBuffer(hello)));
    fixture.waitUntil(() -> countAnswers(flood) > 0);

    otherSocket.sendBytes(Unpooled.copiedBuffer(hello));
    fixture.advanceClock(Duration.ofMillis(50));

    assertThat(countAnswers(flood)).isLessThan(flood.size() / 2);
    assertThat(otherSocket.input.isReadable()).isTrue();
  }

  private static ByteBuffer createClientHello() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    return hello.flip();
  }

  private static long countAnswers(List<RawSocket> sockets) {
    return sockets.stream().filter(socket -> socket.input.isReadable()).count();
  }

  /** Requires that a refuses b in both directions, and that no message passes. */
  private void assertRefused(ReplicaTls tlsOfB, String reason) throws Exception {
    Endpoint endpointA = startEndpoint(A, createTls("cluster", "a", authority, authority));
    Endpoint endpointB = startEndpoint(B, tlsOfB);
    fixture.waitUntil(
        () -> {
          exchangeMessages(endpointA, endpointB);
          return hasWarning(endpointA, "from", reason) && hasWarning(endpointA, "to b", reason);
        });
    fixture.advanceClock(Duration.ofMillis(100));
    assertThat(endpointA.deliveries).isEmpty();
    assertThat(endpointB.deliveries).isEmpty();
  }

  private static boolean hasWarning(Endpoint endpoint, String direction, String reason) {
    return endpoint.warnings.stream()
        .anyMatch(
            warning ->
                warning.startsWith("the connection " + direction) && warning.contains(reason));
  }

  private void exchangeMessages(Endpoint endpointA, Endpoint endpointB) {
    endpointA.transport.sendMessage(ReplicaSets.of(B), MESSAGE);
    endpointB.transport.sendMessage(ReplicaSets.of(A), MESSAGE);
    fixture.stepClock(Duration.ofMillis(2));
  }

  private Endpoint startEndpoint(int replica, ReplicaTls tls) throws IOException {
    TransportOptions options = fixture.createOptions(replica, replica + 1);
    return fixture.startEndpoint(
        new TransportOptions(
            options.clusterId(),
            LogId.deriveFrom(options.clusterId()),
            options.replica(),
            options.listenAddress(),
            options.peerAddresses(),
            tls,
            options.distantRoundTrip()));
  }

  private static X509Bundle createAuthority(String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name)
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private ReplicaTls createTls(
      String clusterId, String replicaId, X509Bundle issuer, X509Bundle... trusted)
      throws Exception {
    X509Bundle leaf =
        new CertificateBuilder()
            .subject("CN=" + replicaId)
            .addSanUriName(CertificateIdentity.formatUri(clusterId, replicaId))
            .buildIssuedBy(issuer);
    StringBuilder authorities = new StringBuilder();
    for (X509Bundle bundle : trusted) {
      authorities.append(bundle.getCertificatePEM());
    }
    TlsFiles files =
        new TlsFiles(
            writeFile(authorities),
            writeFile(leaf.getCertificatePEM()),
            writeFile(leaf.getPrivateKeyPEM()));
    return new ReplicaTls(files, clusterId, replicaId);
  }

  private Path writeFile(CharSequence content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, null, ".pem"), content);
  }
}
