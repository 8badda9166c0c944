package io.sunlog.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sunlog.bench.cluster.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Serves the page in {@code examples/seat-map} for the demo, from an origin of its own. */
final class SeatMapSite implements AutoCloseable {
  /** A fixed list, so no URL is ever resolved as a file name. */
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "/index.html", "text/html",
          "/style.css", "text/css",
          "/main.js", "text/javascript",
          "/seat-stream.js", "text/javascript",
          "/seat-view.js", "text/javascript");

  private final HttpServer server;

  SeatMapSite() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", SeatMapSite::sendFile);
    server.start();
  }

  String getOrigin() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Returns the page for {@code eventId}, which has only the characters of an event id. */
  String formatUrl(String eventId, List<Endpoint> replicas) {
    return "%s/index.html?event=%s&replicas=%s"
        .formatted(
            getOrigin(),
            eventId,
            replicas.stream().limit(3).map(Endpoint::http).collect(Collectors.joining(",")));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static void sendFile(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String type = CONTENT_TYPES.get(path);
    try (exchange;
        InputStream file =
            type == null ? null : SeatMapSite.class.getResourceAsStream("seat-map" + path)) {
      if (file == null) {
        exchange.sendResponseHeaders(404, -1);
        return;
      }
      exchange.getResponseHeaders().set("content-type", type + "; charset=utf-8");
      exchange.sendResponseHeaders(200, 0);
      file.transferTo(exchange.getResponseBody());
    }
  }
}
