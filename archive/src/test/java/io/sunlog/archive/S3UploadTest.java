package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.archive.store.S3Store;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

/** Uploads to an HTTPS server on loopback. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
final class S3UploadTest {
  private static final byte[] ERROR_DOCUMENT =
      "<Error><Code>InternalError</Code></Error>".getBytes(StandardCharsets.UTF_8);

  @TempDir Path directory;
  private final List<Headers> requests = new CopyOnWriteArrayList<>();
  private volatile boolean stallsFirstRequest;
  private volatile boolean sendsErrorDocument;
  private X509Bundle certificate;
  private HttpsServer server;

  @BeforeEach
  void startServer() throws Exception {
    certificate =
        new CertificateBuilder()
            .subject("CN=127.0.0.1")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(certificate.toKeyManagerFactory().getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    server.createContext("/", this::handleRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  /** HANG-369. The object exceeds the sockets' buffers. */
  @Test
  void uploadThatTheServerStopsReadingIsRepeated() throws IOException {
    stallsFirstRequest = true;
    try (ObjectStore store = openStore()) {
      assertThat(store.createObject("feed/1", new byte[16 << 20])).isTrue();
    }

    assertThat(requests).hasSizeGreaterThan(1);
  }

  /** The JDK's close of a stalled TLS socket can overflow the stack. */
  @Test
  void uploadThatOverflowsTheStackIsRepeated() throws IOException {
    AtomicInteger remainingOverflows = new AtomicInteger(2);
    ExecutionInterceptor fault =
        new ExecutionInterceptor() {
          @Override
          public void beforeTransmission(
              Context.BeforeTransmission context, ExecutionAttributes attributes) {
            if (remainingOverflows.getAndDecrement() > 0) {
              throw new StackOverflowError();
            }
          }
        };
    try (ObjectStore store = openStore(fault)) {
      assertThat(store.createObject("feed/1", new byte[1])).isTrue();

      remainingOverflows.set(3);
      assertThatThrownBy(() -> store.createObject("feed/2", new byte[1]))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has stalled repeatedly");
    }
  }

  /** LOSS-310. */
  @Test
  void status200WithoutAnEtagIsAFailureUnlessTheObjectIsStored() throws IOException {
    sendsErrorDocument = true;
    try (ObjectStore store = openStore()) {
      assertThatThrownBy(() -> store.createObject("feed/1", new byte[1]))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("status 200, but no ETag");
      // The server answers a download with the same document.
      assertThat(store.createObject("feed/1", ERROR_DOCUMENT)).isTrue();
    }
  }

  /** OTHER-387. */
  @Test
  void uploadHasAChecksumAndTheRegionOfTheProfile() throws IOException {
    Path profile =
        Files.writeString(directory.resolve("config"), "[default]\nregion = eu-west-3\n");
    System.setProperty("aws.configFile", profile.toString());
    try (ObjectStore store = openStore()) {
      store.replaceObject("head", "abc".getBytes(StandardCharsets.US_ASCII));
    } finally {
      System.clearProperty("aws.configFile");
    }

    assertThat(requests.getLast().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
    assertThat(requests.getLast().getFirst("Authorization")).contains("/eu-west-3/s3/");
  }

  private ObjectStore openStore(ExecutionInterceptor... interceptors) throws IOException {
    return new S3Store(
        "s3://sales",
        S3Store.createClientBuilder(
                URI.create("https://127.0.0.1:" + server.getAddress().getPort()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .tlsTrustManagersProvider(
                        () -> new TrustManager[] {certificate.toTrustManager()}))
            .overrideConfiguration(
                options ->
                    options
                        .apiCallAttemptTimeout(Duration.ofSeconds(5))
                        .executionInterceptors(List.of(interceptors)))
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create("a", "b"))));
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    requests.add(exchange.getRequestHeaders());
    if (stallsFirstRequest && requests.size() == 1) {
      // The exchange stays open, and nothing reads it.
      return;
    }
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      if (sendsErrorDocument) {
        exchange.sendResponseHeaders(200, ERROR_DOCUMENT.length);
        exchange.getResponseBody().write(ERROR_DOCUMENT);
      } else {
        exchange.getResponseHeaders().set("ETag", "\"stored\"");
        exchange.sendResponseHeaders(200, -1);
      }
    }
  }
}
