package io.sunlog.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.client.Endpoint;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** No input of the request's head may change its structure. */
class HttpRequestWriterTest {
  static final List<String> SPECIAL_TEXTS =
      List.of("a\r\nx: y", "a\rb", "a\nb", "a\0b", "a b", "::1%\r\nx", "é/?#&=+%0A\"\\");

  @ParameterizedTest
  @FieldSource("SPECIAL_TEXTS")
  void refusesAHostWithSpecialCharacters(String host) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Endpoint(host, 80))
        .withMessageContaining("endpoint host");
    assertThatIllegalArgumentException().isThrownBy(() -> Endpoint.parseAddress(host + ":80"));
  }

  @ParameterizedTest
  @FieldSource("SPECIAL_TEXTS")
  void refusesATokenWithSpecialCharacters(String token, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("token"), token);

    assertThatIOException()
        .isThrownBy(() -> Credentials.createWithToken(null, token))
        .withMessageContaining("expected one token");
    assertThatIOException()
        .isThrownBy(() -> Credentials.readFiles(null, file))
        .withMessageContaining("expected one token");
  }

  @ParameterizedTest
  @FieldSource("SPECIAL_TEXTS")
  void escapesThePathAndTheQuery(String text) {
    var read = ListHoldsRequest.newBuilder().setEventId(text).setBuyer(text);

    String http = encodeRequest(Request.newBuilder().setListHolds(read));

    assertThat(http)
        .matches("GET /v1/events/[\\w%]+/holds\\?buyer=[\\w%]+ HTTP/1.1\r\nhost: h:1\r\n\r\n");
    var url = new QueryStringDecoder(http.split(" ", -1)[1]);
    assertThat(url.path()).isEqualTo("/v1/events/" + text + "/holds");
    assertThat(url.parameters()).isEqualTo(Map.of("buyer", List.of(text)));
  }

  @ParameterizedTest
  @FieldSource("SPECIAL_TEXTS")
  void escapesTheBodyAndCountsItsBytes(String text) throws IOException {
    var write = CreateHoldRequest.newBuilder().setEventId("e").setBuyer(text);

    String[] parts = encodeRequest(Request.newBuilder().setCreateHold(write)).split("\r\n\r\n", -1);

    assertThat(parts).hasSize(2);
    assertThat(parts[0]).endsWith("content-length: " + parts[1].getBytes(UTF_8).length);
    assertThat(new ObjectMapper().readTree(parts[1]).path("buyer").asText()).isEqualTo(text);
  }

  private static String encodeRequest(Request.Builder request) {
    ByteBuf bytes =
        HttpRequestWriter.encodeRequest(
            request.build(), "h:1", null, "", UnpooledByteBufAllocator.DEFAULT);
    try {
      return bytes.toString(UTF_8);
    } finally {
      bytes.release();
    }
  }
}
