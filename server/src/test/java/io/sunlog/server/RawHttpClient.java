package io.sunlog.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An HTTP/1.1 connection that can pipeline requests and send malformed ones. */
final class RawHttpClient implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Socket socket;
  private final InputStream input;

  record Answer(int status, Map<String, String> headers, JsonNode body) {
    String getText(String field) {
      return body.path(field).asText();
    }
  }

  RawHttpClient(InetSocketAddress address) throws IOException {
    this(new Socket(address.getAddress(), address.getPort()));
  }

  RawHttpClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(60_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Formats a request without a content type. Single quotes in {@code body} become double. */
  static String formatRequest(String method, String url, String body) {
    return method
        + " "
        + url
        + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
        + body.getBytes(StandardCharsets.UTF_8).length
        + "\r\n\r\n"
        + body.replace('\'', '"');
  }

  Answer sendGet(String url) throws IOException {
    sendText(formatRequest("GET", url, ""));
    return readAnswer();
  }

  Answer sendPost(String url, String body) throws IOException {
    sendText(formatRequest("POST", url, body));
    return readAnswer();
  }

  void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
  }

  void closeOutput() throws IOException {
    socket.shutdownOutput();
  }

  String readRemainingText() throws IOException {
    return new String(input.readAllBytes(), StandardCharsets.UTF_8);
  }

  boolean isAtEndOfInput() throws IOException {
    return input.read() < 0;
  }

  Answer readAnswer() throws IOException {
    int status = Integer.parseInt(readLine().split(" ", 3)[1]);
    Map<String, String> headers = new HashMap<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    byte[] body = input.readNBytes(Integer.parseInt(headers.getOrDefault("content-length", "0")));
    boolean text = headers.getOrDefault("content-type", "").startsWith("text/");
    return new Answer(status, headers, text ? MAPPER.missingNode() : MAPPER.readTree(body));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new IOException("the server closed the connection");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
