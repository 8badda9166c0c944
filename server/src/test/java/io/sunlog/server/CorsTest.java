package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.ClusterHeader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** OTHER-477: a browser sends only the headers that the preflight response allows. */
@Timeout(60)
final class CorsTest {
  private static final String ORIGIN = "https://shop.example.org";

  @Test
  void pageMayNameItsCluster(@TempDir Path directory) throws Exception {
    ServerConfiguration configuration =
        TestConfigurations.allowOrigin(
            TestConfigurations.createCluster(directory, 1).getFirst(), ORIGIN);
    InetSocketAddress address = configuration.httpAddress();
    try (SunlogServer _ = SunlogServer.start(configuration);
        RawHttpClient http =
            new RawHttpClient(new Socket(address.getAddress(), address.getPort()))) {
      http.sendText(
          "OPTIONS /v1/events HTTP/1.1\r\nHost: localhost\r\nAccess-Control-Request-Method: GET"
              + "\r\nOrigin: "
              + ORIGIN
              + "\r\n\r\n");

      assertThat(http.readAnswer().headers().get("access-control-allow-headers"))
          .contains(ClusterHeader.NAME);
    }
  }
}
