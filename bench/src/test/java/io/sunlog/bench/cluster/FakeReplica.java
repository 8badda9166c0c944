package io.sunlog.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * A replica process that answers every HTTP request with a status that names its leader setting. It
 * answers {@code /sync} after an fsync.
 */
public final class FakeReplica {
  private FakeReplica() {}

  public static void main(String[] arguments) throws IOException {
    JsonNode configuration = JsonFiles.MAPPER.readTree(new File(arguments[2]));
    if (!configuration.at("/settings/leader").isTextual()) {
      System.err.println("the setting leader is missing");
      System.exit(1);
    }
    byte[] status =
        "{\"id\": %s, \"term\": 1, \"leader\": %s}"
            .formatted(configuration.get("replica_id"), configuration.at("/settings/leader"))
            .getBytes(StandardCharsets.UTF_8);
    URI address = URI.create("http://" + configuration.at("/listen/http").asText());
    HttpServer server =
        HttpServer.create(new InetSocketAddress(address.getHost(), address.getPort()), 0);
    server.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestURI().getPath().equals("/sync")) {
            try (FileChannel channel = FileChannel.open(Path.of(arguments[2]))) {
              channel.force(false);
            }
          }
          exchange.sendResponseHeaders(200, status.length);
          exchange.getResponseBody().write(status);
          exchange.close();
        });
    server.start();
  }
}
