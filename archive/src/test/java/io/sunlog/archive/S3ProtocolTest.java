package io.sunlog.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.archive.store.S3Store;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Responses that HTTP and S3 allow, but {@link S3Server} does not produce on demand. */
@Timeout(60)
final class S3ProtocolTest {
  private static final String TRUNCATED = "HTTP/1.1 200 OK\r\ncontent-length: 8\r\n\r\nabcd";

  /** One response for each request. The last one repeats. */
  private final Queue<String> responses = new ConcurrentLinkedQueue<>();

  private final List<String> requestLines = new CopyOnWriteArrayList<>();
  private ServerSocket listener;
  private ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    Thread.ofPlatform().daemon().start(this::serveRequests);
    store =
        new S3Store(
            "s3://sales/a",
            S3Store.createClientBuilder(URI.create("http://127.0.0.1:" + listener.getLocalPort()))
                .credentialsProvider(
                    StaticCredentialsProvider.create(AwsBasicCredentials.create("a", "b"))));
  }

  @AfterEach
  void stopServer() throws IOException {
    store.close();
    listener.close();
  }

  /** The SDK's default is to send {@code Expect: 100-continue} from 1 MiB on. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2 << 20})
  void resentObjectIsReportedAsExisting(int sizeBytes) throws IOException {
    responses.add(formatError(412, "PreconditionFailed"));

    assertThat(store.createObject("feed/1", new byte[sizeBytes])).isFalse();
  }

  /** The JDK's client drops the body of a response that comes instead of 100 Continue. */
  @Test
  void refusalOfALargeObjectNamesItsStatus() {
    responses.add(formatError(403, "AccessDenied"));

    assertThatThrownBy(() -> store.createObject("feed/1", new byte[2 << 20]))
        .hasMessageContainingAll("cannot write s3://sales/a/feed/1", "403");
  }

  /** The conflicting write may fail, so the object need not exist. */
  @Test
  void conflictWithAConcurrentWriteIsAFailure() {
    responses.add(formatError(409, "ConditionalRequestConflict"));

    assertThatThrownBy(() -> store.createObject("feed/1", new byte[1]))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("ConditionalRequestConflict");
  }

  /** A short result would count as damage of the archive, or as another writer's segment. */
  @Test
  void downloadThatEndsEarlyIsAFailure() {
    responses.add(TRUNCATED);

    assertThatThrownBy(() -> store.readObject("head"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cannot read s3://sales/a/head");
  }

  @Test
  void downloadThatEndsEarlyIsRepeated() throws IOException {
    responses.addAll(List.of(TRUNCATED, formatResponse(200, "abcdefgh")));

    assertThat(store.readObject("head")).asString(ISO_8859_1).isEqualTo("abcdefgh");
  }

  @Test
  void listingContinuesAfterAnEmptyPageAndEndsAtItsBound() throws IOException {
    responses.addAll(List.of(formatPage("p", "1"), formatPage("q"), formatPage("r", "2", "3")));

    assertThat(store.listNames("feed", "0", "3")).containsExactly("1", "2");
    assertThat(requestLines).hasSize(3).last().asString().contains("continuation-token=q");
  }

  private static String formatPage(String nextToken, String... names) {
    StringBuilder page = new StringBuilder("<ListBucketResult><IsTruncated>true</IsTruncated>");
    for (String name : names) {
      page.append("<Contents><Key>a/feed/").append(name).append("</Key></Contents>");
    }
    return formatResponse(
        200,
        "%s<NextContinuationToken>%s</NextContinuationToken></ListBucketResult>"
            .formatted(page, nextToken));
  }

  private static String formatError(int status, String code) {
    return formatResponse(
        status, "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, code));
  }

  private static String formatResponse(int status, String body) {
    return "HTTP/1.1 %d X\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%s"
        .formatted(status, body.length(), body);
  }

  private void serveRequests() {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        readRequest(new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)));
        String response = responses.size() > 1 ? responses.poll() : responses.peek();
        socket.getOutputStream().write(Objects.requireNonNull(response).getBytes(ISO_8859_1));
      } catch (IOException _) {
        // The test has ended, or the client has left.
      }
    }
  }

  /** A request that expects 100 Continue gets its final status at once (RFC 9110, 10.1.1). */
  private void readRequest(BufferedReader input) throws IOException {
    List<String> head = new ArrayList<>();
    for (String line = input.readLine(); line != null && !line.isEmpty(); line = input.readLine()) {
      head.add(line.toLowerCase(Locale.ROOT));
    }
    requestLines.addAll(head.subList(0, Math.min(1, head.size())));
    for (String line : head) {
      if (line.startsWith("content-length: ") && !head.contains("expect: 100-continue")) {
        var _ = input.skip(Long.parseLong(line.substring(line.indexOf(' ') + 1)));
      }
    }
  }
}
